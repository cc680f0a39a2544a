//! An auditor for tests of the store, whose states come from a list instead of from executed blocks.

use std::collections::BTreeMap;
use std::path::Path;
use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::{Arc, OnceLock};

use mesa_auditor::segments::{
    ChangeList, GOVERNANCE_TABLE, MARKET_TABLE, SUBTREE_LEVEL_COUNT, StateUpdate, SubtreeRoots, TableLayout,
    compute_subtree_root,
};
use mesa_auditor::{InvariantScan, TableChanges};
use mesa_types::BlockResult;
use mesa_types::state::{Global, StateTables};

use super::{Manifest, PAGE_RECORDS, Page};
use crate::error::Result;
use crate::{DataDirectory, Snapshot, SnapshotSidecar, StateAuditor};

/// Returns the records of each table of `state`, by number.
fn encode_tables(state: &StateTables) -> BTreeMap<u32, Vec<u8>> {
    let mut body = Vec::new();
    let append_bytes = |bytes: &[u8]| {
        body.extend_from_slice(bytes);
        Result::<()>::Ok(())
    };
    state.write_snapshot_body(append_bytes).expect("a vector accepts every write");
    let mut bytes = &body[size_of::<Global>()..];
    let layouts = TableLayout::iter_tables(state.select_snapshot_version(), state.markets.len() as u32);
    let read_table = |layout: TableLayout| {
        let length: u32 = bytemuck::pod_read_unaligned(bytes.split_off(..4)?);
        Some((layout.number, bytes.split_off(..length as usize * layout.record_size)?.to_vec()))
    };
    layouts.map(read_table).collect::<Option<_>>().expect("the auditor knows the layout of a snapshot")
}

/// The owned form of [`TableChanges`].
struct TableDifference {
    layout: TableLayout,
    old_length: u32,
    indexes: Vec<u32>,
    /// The prior records and the new ones.
    values: [Vec<u8>; 2],
}

struct Differences(Vec<TableDifference>);

impl ChangeList for Differences {
    fn list_tables(&self) -> Vec<TableChanges<'_>> {
        let tables = self.0.iter().filter_map(
            |TableDifference { layout, old_length, indexes, values: [before, after] }| {
                let (table, record_size) = (layout.get_table()?, layout.record_size);
                Some(TableChanges { table, record_size, old_length: *old_length, indexes, before, after })
            },
        );
        tables.collect()
    }
}

fn compute_update(before: &StateTables, after: &StateTables) -> StateUpdate {
    let (mut old_tables, mut differences) = (encode_tables(before), Vec::new());
    let (mut subtrees, mut governance) = (SubtreeRoots::default(), None);
    for (number, records) in encode_tables(after) {
        let (layout, mut old_records) =
            (TableLayout::find(number).unwrap(), old_tables.remove(&number).unwrap_or_default());
        if old_records == records {
            continue;
        } else if number == GOVERNANCE_TABLE {
            governance = Some(records);
            continue;
        } else if number != MARKET_TABLE {
            let compute_root =
                |records| compute_subtree_root(layout.record_size, records, SUBTREE_LEVEL_COUNT);
            subtrees.tables.push((number, (records.len() / layout.record_size) as u32));
            subtrees
                .roots
                .extend(records.chunks(layout.record_size << (2 * SUBTREE_LEVEL_COUNT)).map(compute_root));
        }
        let (old_length, mut indexes, mut values) =
            ((old_records.len() / layout.record_size) as u32, Vec::new(), [vec![], vec![]]);
        old_records.resize(records.len(), 0);
        for (index, (before, after)) in
            (0..).zip(old_records.chunks(layout.record_size).zip(records.chunks(layout.record_size)))
        {
            if before != after || index >= old_length {
                indexes.push(index);
                values[0].extend_from_slice(before);
                values[1].extend_from_slice(after);
            }
        }
        differences.push(TableDifference { layout, old_length, indexes, values });
    }
    let (changes, global) = (Arc::new(Differences(differences)), bytemuck::cast(after.global));
    StateUpdate { changes, global, governance, subtrees: subtrees.into() }
}

/// The state at each height from 0, and the updates between them that were requested so far.
pub struct ModelStates(Vec<(StateTables, OnceLock<StateUpdate>)>);

impl ModelStates {
    /// `states` is indexed by height.
    pub fn new(states: impl IntoIterator<Item = StateTables>) -> Arc<Self> {
        Arc::new(Self(states.into_iter().map(|state| (state, OnceLock::new())).collect()))
    }
}

/// Accepts every `state_hash`. It computes real subtree roots, so the store verifies segments as it does in a node.
pub struct ModelAuditor {
    states: Arc<ModelStates>,
    /// The last height that the store has finalized.
    height: AtomicU64,
    /// Whether the states must satisfy the invariants.
    pub checks_invariants: bool,
}

impl ModelAuditor {
    /// Returns the auditor of a store that starts at `height`.
    pub fn new(states: Arc<ModelStates>, height: u64) -> Self {
        Self { states, height: height.into(), checks_invariants: false }
    }

    /// A [`super::ManifestVerifier`] for states whose `state_hash` is arbitrary.
    pub fn accept_manifest(_: &Manifest) -> Result<(), String> {
        Ok(())
    }

    /// Writes `snapshot` to the segments of `directory`.
    pub fn import_snapshot(
        directory: &DataDirectory,
        snapshot: &Snapshot,
        sidecar: Option<&SnapshotSidecar>,
    ) -> Result<()> {
        let tables = encode_tables(&snapshot.tables);
        let mut layout =
            Manifest { header: snapshot.header, global: snapshot.tables.global, tables: BTreeMap::new() };
        for (&number, records) in tables.iter().filter(|entry| !entry.1.is_empty()) {
            let table = TableLayout::find(number).unwrap();
            let content = if table.has_subtrees() { Vec::new() } else { records.clone() };
            layout.tables.insert(
                number,
                super::TableSummary { length: (records.len() / table.record_size) as u32, content },
            );
        }
        let read_page = |page, records: &mut [u8]| {
            copy_page(&tables, page, records);
            Ok(())
        };
        directory
            .get_segments()
            .write_state(layout, Path::new("the model"), read_page, sidecar, Self::accept_manifest)
            .map(drop)
    }
}

fn copy_page(tables: &BTreeMap<u32, Vec<u8>>, page: Page, records: &mut [u8]) {
    let start = (page.index * PAGE_RECORDS) as usize * page.get_record_size();
    records.copy_from_slice(&tables[&page.table][start..][..records.len()]);
}

impl StateAuditor for ModelAuditor {
    fn take_update(&self, height: u64, _: &BlockResult) -> Option<StateUpdate> {
        self.height.store(height, Ordering::Relaxed);
        let ((before, _), (after, update)) =
            (self.states.0.get(height as usize - 1)?, self.states.0.get(height as usize)?);
        Some(update.get_or_init(|| compute_update(before, after)).clone())
    }

    /// Like a real auditor, it is some blocks ahead of the store.
    fn export_page(&self, page: Page, records: &mut [u8]) -> u64 {
        let height = (self.height.load(Ordering::Relaxed) + 2).min(self.states.0.len() as u64 - 1);
        copy_page(&encode_tables(&self.states.0[height as usize].0), page, records);
        height
    }

    fn verify_manifest(&self, manifest: &Manifest) -> Result<(), String> {
        Self::accept_manifest(manifest)
    }

    fn start_scan(&self, manifest: &Manifest) -> Option<InvariantScan> {
        self.checks_invariants
            .then(|| InvariantScan::new(bytemuck::cast(manifest.global), manifest.header.slot.0))
    }
}
