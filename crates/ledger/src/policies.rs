//! The policy table. A policy is read under its wallet's lock, and written only with exclusive access.

use mesa_types::Hash;
use mesa_types::state::{Policy, PolicyProof, TableCommitment, TableDelta};

use crate::merkle::MerkleTree;
use crate::table::Table;
use crate::undo::{Journal, list_indexes};

pub(crate) struct Policies {
    table: Table<Policy>,
    tree: MerkleTree,
    journal: Journal<Policy>,
}

impl Policies {
    pub(crate) fn new(records: &[Policy]) -> Self {
        let mut table = Table::from_records(records);
        Self { tree: MerkleTree::build_tree(&mut table), table, journal: Journal::new(records.len()) }
    }

    pub(crate) fn as_table(&self) -> &Table<Policy> {
        &self.table
    }

    pub(crate) fn get_commitment(&self) -> TableCommitment {
        self.tree.get_commitment()
    }

    pub(crate) fn prove_policy(&self, index: u32, markets_root: Hash) -> PolicyProof {
        let path = self.tree.get_path(index, |index| bytemuck::cast(self.table.read(index)));
        PolicyProof { policy: self.table.read(index), path, policy_count: self.table.len(), markets_root }
    }

    /// Writes `policy` at `index`, or appends it if that is `None`. Returns its index.
    pub(crate) fn store_policy(&mut self, index: Option<u32>, policy: &Policy) -> u32 {
        let index = index.unwrap_or_else(|| self.table.push(&Policy::default()));
        self.journal.priors.push((index, self.table.read(index)));
        self.table.write(index, policy);
        index
    }

    /// Hashes the changes since the last commit, and returns them with their undo.
    pub(crate) fn commit_changes(&mut self) -> (TableDelta<Policy>, Journal<Policy>) {
        let journal = std::mem::replace(&mut self.journal, Journal::new(self.table.len() as usize));
        let delta = journal.compute_delta(|index| self.table.read(index));
        self.tree.update_table(&mut self.table, &list_indexes(&delta));
        (delta, journal)
    }

    /// Reverts the latest commit.
    pub(crate) fn roll_back(&mut self, journal: &Journal<Policy>) {
        journal.priors.iter().rev().for_each(|(index, prior)| self.table.write(*index, prior));
        self.table.truncate(journal.length);
        self.journal.length = journal.length;
        self.tree.update_table(&mut self.table, &journal.list_written());
    }
}
