//! The programs' index from a wallet and a payment id to the latest retained record of that id.

use std::hash::{BuildHasher, Hasher, RandomState};
use std::sync::LazyLock;

use bytemuck::{Pod, Zeroable};

use crate::extensions::Extensions;
use crate::prefetch::PREFETCH_LENGTH;
use crate::probe_table::{ShardedTable, TableEntry};
use crate::records::{PaymentPage, PaymentRecord, ShortHash};

/// Random, because clients choose the ids.
static HASHER: LazyLock<RandomState> = LazyLock::new(RandomState::new);

/// The records hold the keys, and the hash lets a table grow without reading them.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Pod, Zeroable)]
#[repr(C)]
struct Entry {
    hash: u32,
    /// The record's table index plus 1.
    record_number: u32,
}

impl TableEntry for Entry {
    fn get_hash(&self) -> u32 {
        self.hash
    }

    fn is_free(&self) -> bool {
        self.record_number == 0
    }
}

/// An insertion or a removal.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct IndexChange {
    entry: Entry,
    is_insertion: bool,
}

#[derive(Clone, Copy)]
pub struct PaymentKey {
    wallet: u32,
    payment_id: ShortHash,
    hash: u32,
}

impl PaymentKey {
    pub fn new(wallet: u32, payment_id: ShortHash) -> Self {
        let mut bytes = [0; 24];
        bytes[..20].copy_from_slice(&payment_id);
        bytes[20..].copy_from_slice(&wallet.to_le_bytes());
        let mut hasher = HASHER.build_hasher();
        hasher.write(&bytes);
        Self { wallet, payment_id, hash: hasher.finish() as u32 }
    }

    fn create_entry(&self, record_index: u32) -> Entry {
        Entry { hash: self.hash, record_number: record_index + 1 }
    }
}

pub struct PaymentIndex {
    table: ShardedTable<Entry>,
    /// The changes since the start of the block.
    pub log: Vec<IndexChange>,
}

impl PaymentIndex {
    pub fn create_empty() -> Self {
        Self { table: ShardedTable::default(), log: Vec::new() }
    }

    pub fn from_tables(tables: &Extensions) -> Self {
        let mut index = Self::create_empty();
        let (mut records, mut chunk) = (tables.iter_retained_records().peekable(), Vec::new());
        while records.peek().is_some() {
            let prefetch_record = |(wallet, record_index, record): (u32, u32, &PaymentRecord)| {
                (index.prefetch_key(wallet, record.payment_id), record_index)
            };
            chunk.extend(records.by_ref().take(PREFETCH_LENGTH).map(prefetch_record));
            for (key, record_index) in chunk.drain(..) {
                if let Some(earlier_index) = index.find_record(tables, &key) {
                    index.remove_record(&key, earlier_index);
                }
                index.insert_record(&key, record_index);
            }
            index.log.clear();
        }
        index
    }

    /// Returns the key of an id that is about to be looked up, inserted or removed.
    #[inline]
    pub fn prefetch_key(&self, wallet: u32, payment_id: ShortHash) -> PaymentKey {
        let key = PaymentKey::new(wallet, payment_id);
        self.table.get_shard(key.hash).prefetch_slot(key.hash);
        key
    }

    /// Returns the table index of the latest retained record with `key`.
    pub fn find_record(&self, tables: &Extensions, key: &PaymentKey) -> Option<u32> {
        let is_match = |entry: &Entry| {
            let index = entry.record_number - 1;
            entry.hash == key.hash
                && tables.payment_records[index as usize].payment_id == key.payment_id
                && tables.payment_pages[(index / PaymentPage::LENGTH) as usize].wallet == key.wallet
        };
        self.table.get_shard(key.hash).find_entry(key.hash, is_match).map(|entry| entry.record_number - 1)
    }

    /// The index must have no record with `key`.
    pub fn insert_record(&mut self, key: &PaymentKey, record_index: u32) {
        self.log_change(IndexChange { entry: key.create_entry(record_index), is_insertion: true });
    }

    /// Does nothing if a later record with `key` has replaced the one at `record_index`.
    pub fn remove_record(&mut self, key: &PaymentKey, record_index: u32) {
        self.log_change(IndexChange { entry: key.create_entry(record_index), is_insertion: false });
    }

    fn log_change(&mut self, change: IndexChange) {
        if self.apply_change(change) {
            self.log.push(change);
        }
    }

    /// Returns whether the index changed.
    fn apply_change(&mut self, IndexChange { entry, is_insertion }: IndexChange) -> bool {
        let shard = self.table.get_shard_mut(entry.hash);
        if is_insertion {
            shard.insert(entry);
            return true;
        }
        shard.remove(entry.hash, |other| *other == entry)
    }

    /// Undoes the latest block that has not been undone, whose log was `changes`.
    pub fn revert_changes(&mut self, changes: &[IndexChange]) {
        for change in changes.iter().rev() {
            self.apply_change(IndexChange { is_insertion: !change.is_insertion, ..*change });
        }
    }
}
