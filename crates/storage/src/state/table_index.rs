//! A secondary index of a table, which is updated when it is read.
//!
//! Makers rewrite the same order records in every block. Applying a block therefore only marks the changed records, and
//! a reader pays once for each record that changed since the preceding read (`journal/table-growth.md`).

use mesa_memory::{Record, SharedVector};
use mesa_types::state::TableDelta;
use parking_lot::{Mutex, MutexGuard};

use super::Table;
use crate::ReadLevel;

/// Above this many marked records the state thread updates the index itself, which bounds the work of a read.
const MAX_MARKED_RECORDS: usize = 8192;

/// A secondary index. Vacant records are passed to it too.
pub(crate) trait RecordIndex: Default {
    type Record: Record;

    fn insert_record(&mut self, index: u32, record: &Self::Record);
    fn remove_record(&mut self, index: u32, record: &Self::Record);
}

/// An index of a table after the block at `height`.
pub(crate) struct IndexState<I: RecordIndex> {
    pub index: I,
    pub height: u64,
    /// The records as they were indexed.
    records: SharedVector<I::Record>,
}

impl<I: RecordIndex> IndexState<I> {
    /// Indexes `record` at `index`. `None` is a record beyond the table's end.
    pub fn update_record(&mut self, index: u32, record: Option<I::Record>) {
        let (previous, next) =
            (self.records.get_record(index as usize), record.unwrap_or(bytemuck::Zeroable::zeroed()));
        if previous != Some(next) {
            previous.inspect(|previous| self.index.remove_record(index, previous));
            self.records.set_record(index as usize, &next);
        }
        // A seat can be all zeros, so equality does not show that the record is indexed.
        if previous != Some(next) || next == bytemuck::Zeroable::zeroed() {
            match record {
                Some(record) => self.index.insert_record(index, &record),
                None => self.index.remove_record(index, &next),
            }
        }
    }
}

/// The records that changed in the base state since an index was last updated.
struct MarkedRecords {
    indexes: Vec<u32>,
    bitmap: SharedVector<u64>,
}

impl MarkedRecords {
    fn mark_record(&mut self, index: u32) {
        let (word_index, bit) = (index as usize / 64, 1 << (index % 64));
        let word = self.bitmap.get_record(word_index).unwrap_or(0);
        if word & bit == 0 {
            self.bitmap.set_record(word_index, &(word | bit));
            self.indexes.push(index);
        }
    }

    fn take_indexes(&mut self) -> Vec<u32> {
        self.indexes.iter().for_each(|index| self.bitmap.set_record(*index as usize / 64, &0));
        std::mem::take(&mut self.indexes)
    }
}

struct LevelIndex<I: RecordIndex> {
    state: Mutex<IndexState<I>>,
    marked: Mutex<MarkedRecords>,
}

impl<I: RecordIndex> LevelIndex<I> {
    fn new(height: u64, records: &[I::Record]) -> Self {
        let mut index = I::default();
        (0..).zip(records).for_each(|(position, record)| index.insert_record(position, record));
        Self {
            state: IndexState { index, height, records: SharedVector::new(records) }.into(),
            marked: MarkedRecords { indexes: Vec::new(), bitmap: SharedVector::new(&[]) }.into(),
        }
    }
}

pub(crate) struct TableIndex<I: RecordIndex> {
    /// By [`ReadLevel`]. One index for both would be moved across the unfinalized blocks by every other read.
    levels: [LevelIndex<I>; 2],
}

impl<I: RecordIndex> TableIndex<I> {
    pub fn new(height: u64, records: &[I::Record]) -> Self {
        Self { levels: std::array::from_fn(|_| LevelIndex::new(height, records)) }
    }

    /// Notes the changes of the block at `height`, which `table` already has.
    pub fn mark_changes(&self, height: u64, delta: &TableDelta<I::Record>, table: &Table<I::Record>) {
        for level in &self.levels {
            let mut marked = level.marked.lock();
            delta.0.iter().for_each(|(index, _)| marked.mark_record(*index));
            // A reader that holds the lock takes the marks itself.
            if marked.indexes.len() > MAX_MARKED_RECORDS
                && let Some(mut state) = level.state.try_lock()
            {
                let indexes = marked.take_indexes();
                drop(marked);
                if state.height < height {
                    for index in indexes {
                        state.update_record(index, table.get_record(index as usize));
                    }
                    state.height = height;
                }
            }
        }
    }

    /// Locks the index of `level`. The caller must update the returned records, which changed in the base state.
    pub fn lock_index(&self, level: ReadLevel) -> (MutexGuard<'_, IndexState<I>>, Vec<u32>) {
        let level = &self.levels[level as usize];
        let state = level.state.lock();
        (state, level.marked.lock().take_indexes())
    }
}

#[cfg(test)]
mod tests {
    use mesa_types::AccountId;
    use mesa_types::state::Hold;

    use super::super::indexes::HoldIndex;
    use super::*;

    #[test]
    fn a_reader_is_left_a_bounded_number_of_records_to_update() {
        let (table, index) = (Table::new(&[]), TableIndex::<HoldIndex>::new(0, &[]));
        let hold = Hold::new(AccountId(0), AccountId(1), 0, 1, mesa_types::Expiry::Deadline(1));
        for height in 1..=100 {
            let indexes = (height - 1) * 1000..height * 1000;
            let delta = TableDelta(indexes.map(|index| (index, hold)).collect());
            table.apply_delta(&delta);
            index.mark_changes(height.into(), &delta, &table);
        }
        for level in [ReadLevel::Confirmed, ReadLevel::Finalized] {
            let (state, indexes) = index.lock_index(level);
            assert!(indexes.len() <= MAX_MARKED_RECORDS);
            assert_eq!(state.index.0.len() / 2 + indexes.len(), 100_000);
            assert_eq!(state.height * 1000, u64::from(indexes[0]));
        }
    }
}
