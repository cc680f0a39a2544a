//! A table with its Merkle tree and a journal of its writes.

use mesa_memory::Record;
use mesa_types::merkle::MerklePath;
use mesa_types::state::{TableCommitment, TableDelta};

use crate::record_tree::RecordTree;
use crate::table::Table;
use crate::undo::{Journal, list_indexes};

pub(crate) struct LeafTable<R> {
    table: Table<R>,
    tree: RecordTree,
    journal: Journal<R>,
}

impl<R: Record> LeafTable<R> {
    pub(crate) fn new(records: &[R]) -> Self {
        let table = Table::from_records(records);
        Self { tree: RecordTree::build_tree(&table), table, journal: Journal::new(records.len()) }
    }

    pub(crate) fn as_table(&self) -> &Table<R> {
        &self.table
    }

    /// Returns the number of writes since the last commit.
    pub(crate) fn count_writes(&self) -> usize {
        self.journal.priors.len()
    }

    pub(crate) fn get_commitment(&self) -> TableCommitment {
        self.tree.get_commitment()
    }

    /// Returns the siblings of the record at `index`, as of the last commit.
    pub(crate) fn get_path(&self, index: u32) -> MerklePath {
        self.tree.get_path(&self.table, index)
    }

    /// Writes `record` at `index`, or appends it if that is `None`. Returns its index.
    pub(crate) fn store_record(&mut self, index: Option<u32>, record: &R) -> u32 {
        let index = index.unwrap_or_else(|| self.table.push(&R::zeroed()));
        self.journal.priors.push((index, self.table.read(index)));
        self.table.write(index, record);
        index
    }

    /// Hashes the changes since the last commit, and returns them with their undo.
    pub(crate) fn commit_changes(&mut self) -> (TableDelta<R>, Journal<R>) {
        let journal = std::mem::replace(&mut self.journal, Journal::new(self.table.len() as usize));
        let delta = journal.compute_delta(|index| self.table.read(index));
        self.tree.update_table(&self.table, &list_indexes(&delta));
        (delta, journal)
    }

    /// Reverts the latest commit.
    pub(crate) fn roll_back(&mut self, journal: &Journal<R>) {
        self.roll_back_with(journal, |_, _, _| {});
    }

    /// Like [`Self::roll_back`], and calls `observe_write` with each index, its current record and the restored one.
    pub(crate) fn roll_back_with(
        &mut self,
        journal: &Journal<R>,
        mut observe_write: impl FnMut(u32, &R, &R),
    ) {
        for (index, prior) in journal.priors.iter().rev() {
            observe_write(*index, &self.table.read(*index), prior);
            self.table.write(*index, prior);
        }
        self.table.truncate(journal.length);
        self.journal.length = journal.length;
        self.tree.update_table(&self.table, &journal.list_written());
    }
}
