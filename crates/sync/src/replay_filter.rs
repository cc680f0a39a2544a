//! Keeps a catch-up from replaying blocks that only the sets below `trusted_set` have certified.

use std::collections::BTreeMap;
use std::sync::atomic::{AtomicBool, Ordering};

use mesa_crypto::SetHistory;
use mesa_types::{Block, BlockId, Hash, Slot};
use parking_lot::Mutex;

use crate::MAX_RESULT_COUNT;
use crate::fetcher::Fetcher;
use crate::members::Members;

/// The limit on the ids that are fetched ahead of the confirmed block.
const MAX_TRUSTED_ID_COUNT: u64 = 16 * MAX_RESULT_COUNT;

/// Decides which proposals consensus may receive. A [`crate::SyncEngine`] supplies the ids that it needs.
pub struct ReplayFilter {
    trusted_number: u32,
    start_slot: Slot,
    /// By height, the blocks that over 1/3 of the current stake has.
    trusted_ids: Mutex<BTreeMap<u64, BlockId>>,
    is_in_use: AtomicBool,
}

impl ReplayFilter {
    /// Without `trusted_set`, the filter admits every block.
    pub fn new(sets: &SetHistory, trusted_set: Option<Hash>) -> Self {
        let trusted_number = trusted_set.and_then(|hash| sets.find_number(hash)).unwrap_or(0);
        let start_slot = sets.copy_prefix(trusted_number).get_latest().get_set().start_slot;
        Self { trusted_number, start_slot, trusted_ids: Mutex::default(), is_in_use: false.into() }
    }

    /// Whether consensus may receive `block`. `get_progress` returns the number of the last set that the node's own
    /// chain has scheduled, and the slot of the highest certificate.
    pub fn admit_block(&self, block: &Block, get_progress: impl FnOnce() -> (u32, Slot)) -> bool {
        let header = block.get_header();
        if header.slot >= self.start_slot {
            return true;
        }
        // Until the trusted set starts, its predecessor still runs the chain.
        let (scheduled_number, certified_slot) = get_progress();
        if scheduled_number >= self.trusted_number && certified_slot < self.start_slot {
            return true;
        }
        self.is_in_use.store(true, Ordering::Relaxed);
        self.trusted_ids.lock().get(&header.height) == Some(&block.get_id())
    }

    /// Fetches the ids above `confirmed_height`, if a block has needed one since the last call.
    pub(crate) async fn fetch_ids(
        &self,
        fetcher: &mut Fetcher,
        list_members: impl Fn() -> Members,
        confirmed_height: u64,
    ) {
        if !self.is_in_use.swap(false, Ordering::Relaxed) {
            return;
        }
        self.trusted_ids.lock().retain(|height, _| *height > confirmed_height);
        let mut height =
            self.trusted_ids.lock().last_key_value().map_or(confirmed_height, |(height, _)| *height) + 1;
        // The requests grow until the members' chain ends, and then shrink, so pruned heights cost only one.
        let (members, mut count, mut is_growing) = (list_members(), 1, true);
        while count > 0 && height <= confirmed_height + MAX_TRUSTED_ID_COUNT {
            match members.fetch_trusted_results(fetcher, height..height + count).await {
                Some(results) => {
                    self.trusted_ids
                        .lock()
                        .extend((height..).zip(results.iter().map(|result| result.block_id)));
                    height += count;
                }
                None => is_growing = false,
            }
            count = if is_growing { MAX_RESULT_COUNT.min(2 * count) } else { count / 2 };
        }
    }
}
