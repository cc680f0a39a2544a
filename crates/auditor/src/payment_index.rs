//! The programs' index from a wallet and a payment id to the latest retained record of that id.

use std::hash::{BuildHasher, Hasher, RandomState};
use std::sync::LazyLock;

use bytemuck::{Pod, Zeroable};
use rayon::prelude::*;

use crate::extensions::Extensions;
use crate::probe_table::{ShardedTable, TableEntry};
use crate::records::{PaymentPage, ShortHash};

/// The pages per task of a load.
const LOAD_PAGE_COUNT: usize = 1024;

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

impl Entry {
    /// Returns the wallet and the payment id.
    #[inline]
    fn get_key(&self, tables: &Extensions) -> (u32, ShortHash) {
        let index = self.record_number - 1;
        let page = &tables.payment_pages[(index / PaymentPage::LENGTH) as usize];
        (page.wallet, tables.payment_records[index as usize].payment_id)
    }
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

    /// Runs on the rayon pool.
    pub fn from_tables(tables: &Extensions) -> Self {
        let pages = Vec::from_iter(&tables.payment_pages.get_lookup().used_pages);
        let list_entries = |pages: &[(&(u32, u64), &u32)]| {
            let mut entries = Vec::with_capacity(pages.len() * PaymentPage::LENGTH as usize);
            for &(&(wallet, first_index), &page) in pages {
                let length = tables.find_payment_log(wallet).map_or(0, |(_, log)| log.length);
                let count = length.saturating_sub(first_index).min(PaymentPage::LENGTH.into()) as u32;
                entries.extend((0..count).map(|offset| PaymentPage::LENGTH * page + offset).map(|index| {
                    PaymentKey::new(wallet, tables.payment_records[index as usize].payment_id)
                        .create_entry(index)
                }));
            }
            entries
        };
        let pieces: Vec<_> = pages.par_chunks(LOAD_PAGE_COUNT).map(list_entries).collect();
        // The pages of one log ascend, so a later record replaces an earlier one of its id.
        let table = ShardedTable::from_entries(&pieces, |shard, entry| {
            shard.remove(entry.hash, |other| {
                other.hash == entry.hash && other.get_key(tables) == entry.get_key(tables)
            });
            shard.insert(entry);
        });
        Self { table, log: Vec::new() }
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
        let is_match =
            |entry: &Entry| entry.hash == key.hash && entry.get_key(tables) == (key.wallet, key.payment_id);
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
