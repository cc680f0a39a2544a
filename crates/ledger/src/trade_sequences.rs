//! The table of trade sequences. A record is read and written under its wallet's lock, and appended only by a
//! transaction that writes the registry.

use mesa_types::sequence::{TradeSequence, TradeSequenceProof};
use mesa_types::state::{TableCommitment, TableDelta};
use mesa_types::{Hash, WalletId};
use rustc_hash::FxHashMap;

use crate::leaf_table::LeafTable;
use crate::undo::Journal;

pub(crate) struct TradeSequences {
    records: LeafTable<TradeSequence>,
    indexes: FxHashMap<WalletId, u32>,
}

impl TradeSequences {
    pub(crate) fn new(records: &[TradeSequence]) -> Self {
        // An excerpt of the state has zeros for the records that it omits.
        let present = records.iter().zip(0..).filter(|(record, _)| record.nonce != 0);
        let indexes = present.map(|(record, index)| (record.wallet, index)).collect();
        Self { records: LeafTable::new(records), indexes }
    }

    pub(crate) fn get_commitment(&self) -> TableCommitment {
        self.records.get_commitment()
    }

    /// Returns the record of `wallet`, or the one that would be opened.
    pub(crate) fn read_sequence(&self, wallet: WalletId) -> TradeSequence {
        let index = self.indexes.get(&wallet);
        index.map_or(TradeSequence::new(wallet), |index| self.records.as_table().read(*index))
    }

    /// Changes the record of `wallet`, and opens it if `update` changes anything.
    pub(crate) fn update_sequence(&mut self, wallet: WalletId, update: impl FnOnce(&mut TradeSequence)) {
        let prior = self.read_sequence(wallet);
        let mut record = prior;
        update(&mut record);
        if record != prior {
            let index = self.records.store_record(self.indexes.get(&wallet).copied(), &record);
            self.indexes.insert(wallet, index);
        }
    }

    /// Copies the records of `wallets`, and the last one.
    pub(crate) fn copy_records(&self, wallets: &[u32]) -> TableDelta<TradeSequence> {
        let table = self.records.as_table();
        let indexes = wallets.iter().filter_map(|wallet| self.indexes.get(&WalletId(*wallet)).copied());
        table.copy_records(std::collections::BTreeSet::from_iter(indexes.chain(table.len().checked_sub(1))))
    }

    /// Proves the record of `wallet` as of the last commit, if it has one.
    pub(crate) fn prove_sequence(&self, wallet: WalletId, holds_root: Hash) -> Option<TradeSequenceProof> {
        let (index, table) = (*self.indexes.get(&wallet)?, self.records.as_table());
        let (record, path) = (table.read(index), self.records.get_path(index));
        Some(TradeSequenceProof { record, index, path, table_length: table.len(), holds_root })
    }

    /// Hashes the changes since the last commit, and returns them with their undo.
    pub(crate) fn commit_changes(&mut self) -> (TableDelta<TradeSequence>, Journal<TradeSequence>) {
        self.records.commit_changes()
    }

    /// Reverts the latest commit.
    pub(crate) fn roll_back(&mut self, journal: &Journal<TradeSequence>) {
        let table = self.records.as_table();
        for index in journal.length..table.len() {
            self.indexes.remove(&table.read(index).wallet);
        }
        self.records.roll_back(journal);
    }
}
