//! Hash tables with linear probing, whose lookups can be prefetched. No library's can, and in a large table the cache
//! misses cost ten times as much as the rest (`journal/auditor-payment-ids.md`).

use std::hash::BuildHasher;
use std::sync::LazyLock;

use bytemuck::Pod;
use rayon::prelude::*;

use crate::column::Column;
use crate::prefetch::{PREFETCH_LENGTH, prefetch_item};

const SHARD_COUNT: usize = 16;

/// Random, because clients choose the records that they use.
static INDEX_HASHER: LazyLock<foldhash::quality::RandomState> = LazyLock::new(Default::default);

#[inline]
pub fn hash_index(index: u32) -> u32 {
    INDEX_HASHER.hash_one(index) as u32
}

pub trait TableEntry: Pod {
    /// Uniformly distributed, and not predictable by clients.
    fn get_hash(&self) -> u32;
    /// True for the zeroed entry, which marks a free slot.
    fn is_free(&self) -> bool;
}

fn is_overloaded(entry_count: usize, slot_count: usize) -> bool {
    10 * entry_count > 7 * slot_count
}

fn get_grown_count(slot_count: usize) -> usize {
    slot_count * 3 / 2
}

fn get_initial_count(shard: usize) -> usize {
    4 * SHARD_COUNT + 2 * shard
}

pub struct ProbeTable<E> {
    slots: Column<E>,
    entry_count: usize,
}

impl<E: TableEntry> Default for ProbeTable<E> {
    fn default() -> Self {
        Self::with_slot_count(8)
    }
}

impl<E: TableEntry> ProbeTable<E> {
    pub fn with_slot_count(slot_count: usize) -> Self {
        Self { slots: Column::create_zeroed(slot_count), entry_count: 0 }
    }

    /// Ascends with the hash, so that growth reads and writes the slots in order.
    #[inline]
    fn get_first_position(hash: u32, slot_count: usize) -> usize {
        ((u64::from(hash) * slot_count as u64) >> 32) as usize
    }

    #[inline]
    pub fn prefetch_slot(&self, hash: u32) {
        let slots = &self.slots[..];
        let position = Self::get_first_position(hash, slots.len());
        prefetch_item(slots, position);
        prefetch_item(slots, position + 4);
    }

    /// Returns the position of the first entry that `is_match`, or else of the free slot that ends the search.
    #[inline]
    fn find_position(&self, hash: u32, is_match: impl Fn(&E) -> bool) -> usize {
        let slots = &self.slots[..];
        let mut position = Self::get_first_position(hash, slots.len());
        while !slots[position].is_free() && !is_match(&slots[position]) {
            position = if position + 1 == slots.len() { 0 } else { position + 1 };
        }
        position
    }

    #[inline]
    pub fn find_entry(&self, hash: u32, is_match: impl Fn(&E) -> bool) -> Option<E> {
        Some(self.slots[self.find_position(hash, is_match)]).filter(|entry| !entry.is_free())
    }

    /// Adds `entry`, even if an equal one is present.
    #[inline]
    pub fn insert(&mut self, entry: E) {
        self.insert_new(entry, |_| false);
    }

    /// Adds `entry` unless another one `is_match`, and returns whether it did.
    #[inline]
    pub fn insert_new(&mut self, entry: E, is_match: impl Fn(&E) -> bool) -> bool {
        if is_overloaded(self.entry_count + 1, self.slots.len()) {
            self.grow_slots();
        }
        let position = self.find_position(entry.get_hash(), is_match);
        let is_new = self.slots[position].is_free();
        if is_new {
            self.slots[position] = entry;
            self.entry_count += 1;
        }
        is_new
    }

    #[cold]
    fn grow_slots(&mut self) {
        let old = std::mem::replace(self, Self::with_slot_count(get_grown_count(self.slots.len())));
        old.slots.iter().filter(|entry| !entry.is_free()).for_each(|entry| self.insert(*entry));
    }

    /// Removes the first entry that `is_match`, and returns whether there was one.
    #[inline]
    pub fn remove(&mut self, hash: u32, is_match: impl Fn(&E) -> bool) -> bool {
        let mut gap = self.find_position(hash, is_match);
        let slots = &mut self.slots[..];
        if slots[gap].is_free() {
            return false;
        }
        let (slot_count, mut position) = (slots.len(), gap);
        let get_distance =
            |from: usize, to: usize| if to >= from { to - from } else { to + slot_count - from };
        loop {
            position = if position + 1 == slot_count { 0 } else { position + 1 };
            if slots[position].is_free() {
                break;
            }
            // An entry whose search passes the gap moves into it.
            let first_position = Self::get_first_position(slots[position].get_hash(), slot_count);
            if get_distance(first_position, position) >= get_distance(gap, position) {
                slots[gap] = slots[position];
                gap = position;
            }
        }
        slots[gap] = E::zeroed();
        self.entry_count -= 1;
        true
    }
}

/// Tables of different sizes, which therefore grow in different blocks.
pub struct ShardedTable<E>([ProbeTable<E>; SHARD_COUNT]);

impl<E: TableEntry> Default for ShardedTable<E> {
    fn default() -> Self {
        Self(std::array::from_fn(|index| ProbeTable::with_slot_count(get_initial_count(index))))
    }
}

impl<E: TableEntry + Send + Sync> ShardedTable<E> {
    /// Builds the shards on the rayon pool. `add_entry` gets the entries of each shard in the order of `pieces`.
    pub fn from_entries(pieces: &[Vec<E>], add_entry: impl Fn(&mut ProbeTable<E>, E) + Sync) -> Self {
        let build_shard = |shard: usize| {
            let is_in_shard = |entry: &&E| entry.get_hash() as usize % SHARD_COUNT == shard;
            let entries = Vec::from_iter(pieces.iter().flatten().filter(is_in_shard).copied());
            let mut slot_count = get_initial_count(shard);
            while is_overloaded(entries.len(), slot_count) {
                slot_count = get_grown_count(slot_count);
            }
            let mut table = ProbeTable::with_slot_count(slot_count);
            for entries in entries.chunks(PREFETCH_LENGTH) {
                entries.iter().for_each(|entry| table.prefetch_slot(entry.get_hash()));
                entries.iter().for_each(|entry| add_entry(&mut table, *entry));
            }
            table
        };
        let mut shards = (0..SHARD_COUNT).into_par_iter().map(build_shard).collect::<Vec<_>>().into_iter();
        Self(std::array::from_fn(|_| shards.next().expect("each shard was built")))
    }
}

impl<E> ShardedTable<E> {
    #[inline]
    pub fn get_shard(&self, hash: u32) -> &ProbeTable<E> {
        &self.0[hash as usize % SHARD_COUNT]
    }

    #[inline]
    pub fn get_shard_mut(&mut self, hash: u32) -> &mut ProbeTable<E> {
        &mut self.0[hash as usize % SHARD_COUNT]
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use rand::rngs::StdRng;
    use rand::{RngExt, SeedableRng};

    use super::*;

    /// A hash and a key.
    impl TableEntry for [u32; 2] {
        fn get_hash(&self) -> u32 {
            self[0]
        }

        fn is_free(&self) -> bool {
            self[1] == 0
        }
    }

    #[test]
    fn contents_match_an_ordered_set_under_collisions_and_wraparound() {
        let mut rng = StdRng::seed_from_u64(1);
        for (key_count, min_hash) in [(5, 0), (40, u32::MAX - (1 << 29)), (40, u32::MAX), (300, 0)] {
            let entries =
                Vec::from_iter((1..=key_count).map(|key| [rng.random_range(min_hash..=u32::MAX), key]));
            let (mut table, mut expected) = (ProbeTable::<[u32; 2]>::default(), BTreeSet::new());
            for _ in 0..3000 {
                let entry = entries[rng.random_range(0..entries.len())];
                if rng.random_bool(0.4) {
                    assert_eq!(table.remove(entry[0], |other| *other == entry), expected.remove(&entry));
                } else if expected.insert(entry) {
                    table.insert(entry);
                }
                assert_eq!(table.entry_count, expected.len());
                for entry in &entries {
                    assert_eq!(
                        table.find_entry(entry[0], |other| other == entry).as_ref(),
                        expected.get(entry)
                    );
                }
            }
        }
    }
}
