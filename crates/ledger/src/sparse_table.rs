//! A table whose records are removed by zeroing them, with an index of the others.

use mesa_memory::Record;
use mesa_types::state::{TableCommitment, TableDelta};

use crate::leaf_table::LeafTable;
use crate::undo::Journal;
use crate::vacancy::VacancySet;

/// An index that depends only on the records that are not vacant.
pub(crate) trait RecordIndex<R>: Default {
    fn insert_record(&mut self, index: u32, record: &R);
    fn remove_record(&mut self, index: u32, record: &R);
}

pub(crate) struct SparseTable<R, I> {
    records: LeafTable<R>,
    vacancies: VacancySet,
    index: I,
}

fn update_indexes<R: Record>(
    vacancies: &mut VacancySet,
    record_index: &mut impl RecordIndex<R>,
    index: u32,
    prior: &R,
    record: &R,
) {
    let is_vacant = *record == R::zeroed();
    if *prior != R::zeroed() {
        record_index.remove_record(index, prior);
    }
    if !is_vacant {
        record_index.insert_record(index, record);
    }
    vacancies.set_vacant(index, is_vacant);
}

impl<R: Record, I: RecordIndex<R>> SparseTable<R, I> {
    pub(crate) fn new(records: &[R]) -> Self {
        let (mut vacancies, mut record_index) = (VacancySet::default(), I::default());
        for (index, record) in (0..).zip(records) {
            update_indexes(&mut vacancies, &mut record_index, index, &R::zeroed(), record);
        }
        Self { records: LeafTable::new(records), vacancies, index: record_index }
    }

    pub(crate) fn get_index(&self) -> &I {
        &self.index
    }

    pub(crate) fn get_commitment(&self) -> TableCommitment {
        self.records.get_commitment()
    }

    pub(crate) fn read_record(&self, index: u32) -> R {
        self.records.as_table().read(index)
    }

    pub(crate) fn copy_all_records(&self) -> TableDelta<R> {
        self.records.as_table().copy_records(0..self.records.as_table().len())
    }

    /// Stores `record` at the lowest vacant index, or appends it. Returns its index.
    pub(crate) fn insert_record(&mut self, record: &R) -> u32 {
        let index = self.records.store_record(self.vacancies.find_lowest(), record);
        update_indexes(&mut self.vacancies, &mut self.index, index, &R::zeroed(), record);
        index
    }

    /// Writes `record` at the existing `index`, and returns the prior record.
    pub(crate) fn replace_record(&mut self, index: u32, record: &R) -> R {
        let prior = self.read_record(index);
        self.records.store_record(Some(index), record);
        update_indexes(&mut self.vacancies, &mut self.index, index, &prior, record);
        prior
    }

    /// Like [`Self::replace_record`], for a `record` that is indexed under the same keys as the prior one.
    pub(crate) fn update_record(&mut self, index: u32, record: &R) {
        self.records.store_record(Some(index), record);
    }

    /// Makes the record at `index` vacant, and returns it.
    pub(crate) fn remove_record(&mut self, index: u32) -> R {
        self.replace_record(index, &R::zeroed())
    }

    /// Hashes the changes since the last commit, and returns them with their undo.
    pub(crate) fn commit_changes(&mut self) -> (TableDelta<R>, Journal<R>) {
        self.records.commit_changes()
    }

    /// Reverts the latest commit, and calls `observe_write` with each current record and the restored one.
    pub(crate) fn roll_back(&mut self, journal: &Journal<R>, mut observe_write: impl FnMut(&R, &R)) {
        let appended = journal.length..self.records.as_table().len();
        self.records.roll_back_with(journal, |index, current, restored| {
            update_indexes(&mut self.vacancies, &mut self.index, index, current, restored);
            observe_write(current, restored);
        });
        appended.for_each(|index| self.vacancies.set_vacant(index, false));
    }
}
