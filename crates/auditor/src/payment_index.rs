//! The programs' index from a wallet and a payment id to the latest retained record of that id.

use std::hash::{BuildHasher, RandomState};
use std::sync::LazyLock;

use hashbrown::HashTable;

use crate::extensions::Extensions;
use crate::records::{PaymentPage, ShortHash};

/// A table that grows moves only its own entries, which takes under a millisecond at the default capacity.
const SHARD_COUNT: usize = 1024;

/// Random, because clients choose the ids.
static HASHER: LazyLock<RandomState> = LazyLock::new(RandomState::new);

/// The records hold the keys, and the hash lets a table grow without reading them.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
struct Entry {
    hash: u32,
    record_index: u32,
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
        Self { wallet, payment_id, hash: HASHER.hash_one(bytemuck::cast::<_, [u64; 3]>(bytes)) as u32 }
    }
}

/// `HashTable` uses the lowest and the highest bits, which must not be those that select the shard.
fn widen_hash(hash: u32) -> u64 {
    u64::from(hash / SHARD_COUNT as u32) | u64::from(hash) << 32
}

pub struct PaymentIndex {
    shards: Vec<HashTable<Entry>>,
    /// The changes since the start of the block.
    pub log: Vec<IndexChange>,
}

impl PaymentIndex {
    pub fn create_empty() -> Self {
        Self { shards: vec![HashTable::new(); SHARD_COUNT], log: Vec::new() }
    }

    pub fn from_tables(tables: &Extensions) -> Self {
        let mut index = Self::create_empty();
        for (wallet, record_index, record) in tables.iter_retained_records() {
            let key = PaymentKey::new(wallet, record.payment_id);
            if let Some(earlier_index) = index.find_record(tables, &key) {
                index.remove_record(&key, earlier_index);
            }
            index.insert_record(&key, record_index);
            index.log.clear();
        }
        index
    }

    /// Returns the table index of the latest retained record with `key`.
    pub fn find_record(&self, tables: &Extensions, key: &PaymentKey) -> Option<u32> {
        let is_match = |&Entry { hash, record_index }: &Entry| {
            hash == key.hash
                && tables.payment_records[record_index as usize].payment_id == key.payment_id
                && tables.payment_pages[(record_index / PaymentPage::LENGTH) as usize].wallet == key.wallet
        };
        let shard = &self.shards[key.hash as usize % SHARD_COUNT];
        shard.find(widen_hash(key.hash), is_match).map(|entry| entry.record_index)
    }

    /// The index must have no record with `key`.
    pub fn insert_record(&mut self, key: &PaymentKey, record_index: u32) {
        self.log_change(IndexChange { entry: Entry { hash: key.hash, record_index }, is_insertion: true });
    }

    /// Does nothing if a later record with `key` has replaced the one at `record_index`.
    pub fn remove_record(&mut self, key: &PaymentKey, record_index: u32) {
        self.log_change(IndexChange { entry: Entry { hash: key.hash, record_index }, is_insertion: false });
    }

    fn log_change(&mut self, change: IndexChange) {
        if self.apply_change(change) {
            self.log.push(change);
        }
    }

    /// Returns whether the index changed.
    fn apply_change(&mut self, IndexChange { entry, is_insertion }: IndexChange) -> bool {
        let (shard, hash) = (&mut self.shards[entry.hash as usize % SHARD_COUNT], widen_hash(entry.hash));
        if is_insertion {
            shard.insert_unique(hash, entry, |entry| widen_hash(entry.hash));
            return true;
        }
        shard.find_entry(hash, |other| *other == entry).map(|found| found.remove()).is_ok()
    }

    /// Undoes the latest block that has not been undone, whose log was `changes`.
    pub fn revert_changes(&mut self, changes: &[IndexChange]) {
        for change in changes.iter().rev() {
            self.apply_change(IndexChange { is_insertion: !change.is_insertion, ..*change });
        }
    }
}
