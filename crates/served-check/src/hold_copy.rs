//! The checker's copy of the hold table, which can have 8 GiB. Votes wait for the auditor's thread, so that copies one
//! chunk per block.

use mesa_auditor::records::Hold;
use mesa_auditor::{Auditor, Table};

use crate::block::BlockState;

/// A part of the hold table after one block.
pub(crate) struct HoldChunk {
    first_index: usize,
    pub holds: Vec<Hold>,
    is_last: bool,
}

impl HoldChunk {
    /// Copies at most `max_count` records from `first_index` on.
    pub fn copy_from(auditor: &Auditor, first_index: usize, max_count: usize) -> Self {
        let table = auditor.get_table_bytes(Table::Holds);
        let rest = table.get(first_index * size_of::<Hold>()..).unwrap_or_default();
        let bytes = &rest[..rest.len().min(max_count.saturating_mul(size_of::<Hold>()))];
        Self { first_index, holds: bytemuck::pod_collect_to_vec(bytes), is_last: bytes.len() == rest.len() }
    }
}

#[derive(Default)]
pub(crate) struct HoldCopy {
    /// The table after the block at `height`. Until that is set, a prefix of the table after the last added block.
    pub holds: Vec<Hold>,
    pub height: Option<u64>,
}

impl HoldCopy {
    /// Returns the index at which the next chunk must start, or `None` if the copy is complete.
    pub fn get_missing_index(&self) -> Option<usize> {
        self.height.is_none().then_some(self.holds.len())
    }

    /// Continues an incomplete copy with the next block. `chunk` is of the table after that block.
    pub fn add_block(&mut self, state: &BlockState, chunk: Option<HoldChunk>) {
        let Some(missing_index) = self.get_missing_index() else { return };
        for (index, hold) in iter_written_holds(state).filter(|(index, _)| *index < missing_index) {
            self.holds[index] = hold;
        }
        if let Some(chunk) = chunk.filter(|chunk| chunk.first_index == missing_index) {
            self.holds.extend(chunk.holds);
            self.height = chunk.is_last.then_some(state.result.head.height);
        }
    }
}

/// Yields the index and the new value of each hold that the block of `state` wrote.
pub(crate) fn iter_written_holds(state: &BlockState) -> impl Iterator<Item = (usize, Hold)> {
    let changes = state.result.iter_changes().filter(|changes| changes.table == Table::Holds);
    let records = changes.flat_map(|changes| changes.iter_records());
    records.map(|(index, _, after)| (index as usize, bytemuck::pod_read_unaligned(after)))
}
