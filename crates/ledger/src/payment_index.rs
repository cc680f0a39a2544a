//! Finds the latest retained record of a payment id. It stores 9 bytes per id, and leaves the keys in the record table.

use std::hash::BuildHasher;

use hashbrown::HashTable;
use mesa_types::{PaymentId, WalletId};

/// The growth of one hash table moves only this fraction of the entries.
const SHARD_COUNT: usize = 1024;

/// The hash of a wallet and a payment id. Senders choose their ids, so it has a random seed.
#[derive(Clone, Copy)]
pub(crate) struct IdHash(u64);

#[derive(Clone, Copy)]
struct IndexEntry {
    /// The low half of the [`IdHash`].
    short_hash: u32,
    record_index: u32,
}

/// The hash table takes the bucket from the low bits, and a tag from the high ones.
fn expand_hash(short_hash: u32) -> u64 {
    u64::from(short_hash) << 32 | u64::from(short_hash)
}

/// The entry of one id, as a table index before and after a change.
#[derive(Clone, Copy)]
pub(crate) struct IndexChange {
    hash: IdHash,
    prior: Option<u32>,
    current: Option<u32>,
}

pub(crate) struct PaymentIndex {
    hasher: foldhash::quality::RandomState,
    shards: Vec<HashTable<IndexEntry>>,
    /// The changes since the last commit.
    changes: Vec<IndexChange>,
}

impl PaymentIndex {
    pub(crate) fn new() -> Self {
        Self { hasher: Default::default(), shards: vec![HashTable::new(); SHARD_COUNT], changes: Vec::new() }
    }

    #[inline]
    pub(crate) fn hash_id(&self, wallet: WalletId, id: &PaymentId) -> IdHash {
        let (head, tail) = id.0.split_at(size_of::<u128>());
        let (head, tail): (u128, u32) =
            (bytemuck::pod_read_unaligned(head), bytemuck::pod_read_unaligned(tail));
        IdHash(self.hasher.hash_one((head, tail, wallet.0)))
    }

    /// Returns the table index that is stored under `hash`, and for which `has_key` holds.
    #[inline]
    pub(crate) fn find_record(&self, hash: IdHash, has_key: impl Fn(u32) -> bool) -> Option<u32> {
        let (shard_index, short_hash) = split_hash(hash);
        let is_match = |entry: &IndexEntry| entry.short_hash == short_hash && has_key(entry.record_index);
        Some(self.shards[shard_index].find(expand_hash(short_hash), is_match)?.record_index)
    }

    /// Loads the entries of `hashes` into the cache. These lookups are independent, so their cache misses overlap.
    #[inline]
    pub(crate) fn prefetch_entries(&self, hashes: impl Iterator<Item = IdHash>) {
        hashes.for_each(|hash| _ = std::hint::black_box(self.find_record(hash, |_| true)));
    }

    /// Replaces the table index `prior` under `hash` with `current`. It does nothing if `prior` is not stored.
    #[inline]
    pub(crate) fn replace_record(&mut self, hash: IdHash, prior: Option<u32>, current: Option<u32>) {
        let change = IndexChange { hash, prior, current };
        if self.apply_change(change) {
            self.changes.push(change);
        }
    }

    #[inline]
    fn apply_change(&mut self, IndexChange { hash, prior, current }: IndexChange) -> bool {
        let (shard_index, short_hash) = split_hash(hash);
        let shard = &mut self.shards[shard_index];
        if let Some(record_index) = prior {
            let Ok(entry) =
                shard.find_entry(expand_hash(short_hash), |entry| entry.record_index == record_index)
            else {
                return false;
            };
            entry.remove();
        }
        if let Some(record_index) = current {
            let entry = IndexEntry { short_hash, record_index };
            shard.insert_unique(expand_hash(short_hash), entry, |entry| expand_hash(entry.short_hash));
        }
        true
    }

    /// Returns the undo of the changes since the last commit.
    pub(crate) fn commit_changes(&mut self) -> Vec<IndexChange> {
        std::mem::take(&mut self.changes)
    }

    /// Reverts the latest commit.
    pub(crate) fn roll_back(&mut self, changes: &[IndexChange]) {
        for &IndexChange { hash, prior, current } in changes.iter().rev() {
            let is_reverted = self.apply_change(IndexChange { hash, prior: current, current: prior });
            assert!(is_reverted, "the payment index lacks record {current:?}, which the block added");
        }
    }
}

#[inline]
fn split_hash(IdHash(hash): IdHash) -> (usize, u32) {
    ((hash >> 32) as usize % SHARD_COUNT, hash as u32)
}
