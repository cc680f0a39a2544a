//! Passes the auditor's changes and subtree roots to the chain store, which writes its snapshots from nothing else.

use std::collections::BTreeMap;
use std::sync::Arc;

use mesa_auditor::segments::{StateUpdate, TableLayout};
use mesa_guard::{CommandError, Guard};
use mesa_storage::StateAuditor;
use mesa_storage::segments::{PAGE_RECORDS, Page};
use mesa_types::BlockResult;
use parking_lot::Mutex;

/// By height, block id and state hash, on every fork. Like the auditor's undo log, whose changes it shares, it has only the blocks that
/// the store has not finalized.
type Updates = Mutex<BTreeMap<(u64, [u8; 32], [u8; 32]), StateUpdate>>;

pub(crate) struct GuardAuditor {
    guard: Arc<Guard>,
    updates: Arc<Updates>,
}

impl GuardAuditor {
    /// Call it before `guard` gets its first block.
    pub fn subscribe(guard: Arc<Guard>) -> Result<Self, CommandError> {
        let updates = Arc::<Updates>::default();
        let observer_updates = updates.clone();
        guard.set_audit_observer(Arc::new(move |_, _| {
            let updates = observer_updates.clone();
            Box::new(move |result| {
                let (key, update) =
                    ((result.head.height, result.block_id, result.state_hash), result.get_state_update());
                let replaced = updates.lock().insert(key, update);
                drop(replaced);
            })
        }))?;
        Ok(Self { guard, updates })
    }
}

impl StateAuditor for GuardAuditor {
    fn take_update(&self, height: u64, result: &BlockResult) -> Option<StateUpdate> {
        let mut updates = self.updates.lock();
        let later = updates.split_off(&(height + 1, [0; 32], [0; 32]));
        let mut taken = std::mem::replace(&mut *updates, later);
        // A vote waits for this lock, so nothing is freed under it.
        drop(updates);
        taken.remove(&(height, result.block_id.0, result.state_hash.0))
    }

    fn export_page(&self, page: Page, records: &mut [u8]) -> u64 {
        let table =
            TableLayout::find(page.table).and_then(TableLayout::get_table).expect("a page has a table");
        self.guard.inspect_auditor(|auditor| {
            // The export is verified as a whole, so a page that stays wrong only costs another attempt.
            if let Err(mismatch) = auditor.read_records(table, page.index * PAGE_RECORDS, records) {
                tracing::error!(%mismatch, "a page cannot be exported");
            }
            auditor.get_head().height
        })
    }
}
