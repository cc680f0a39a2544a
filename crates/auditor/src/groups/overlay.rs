//! The records that the source may not have yet. A fault here causes a mismatch, because every group is verified after it
//! has passed through the overlay.
//!
//! A block stores, for each group that it wrote, all of that group's records that are in the overlay. So a read follows one
//! index entry, however many blocks have written the group.

use std::collections::VecDeque;
use std::hash::{BuildHasher, RandomState};

use bytemuck::{Pod, Zeroable};

use super::GroupedRecord;
use crate::prefetch::{PREFETCH_LENGTH, prefetch_item};
use crate::probe_table::{ShardedTable, TableEntry};

/// Locates the latest records of one group.
#[derive(Clone, Copy, Pod, Zeroable)]
#[repr(C)]
struct Entry {
    /// A bijection of the group's index.
    hash: u32,
    /// Bit `i` is set if the overlay has the group's record `i`.
    mask: u32,
    /// The sequence number of the block that stores the records. It wraps around.
    block_number: u32,
    /// The position of the first one in that block's `records`.
    offset: u32,
}

impl TableEntry for Entry {
    fn get_hash(&self) -> u32 {
        self.hash
    }

    fn is_free(&self) -> bool {
        self.mask == 0
    }
}

struct OverlayBlock<T> {
    height: u64,
    /// For each written group, its entry before the block. The `mask` is 0 if it had none.
    replaced_entries: Vec<Entry>,
    records: Vec<T>,
}

/// A group as of the end of a block.
pub struct WrittenGroup<'a, T> {
    pub group: u32,
    /// Bit `i` is set if the block wrote `records[i]`.
    pub mask: u32,
    pub records: &'a [T],
}

pub struct Overlay<T> {
    index: ShardedTable<Entry>,
    /// Oldest first.
    blocks: VecDeque<OverlayBlock<T>>,
    first_block_number: u32,
    /// Random, because clients choose the groups.
    hash_keys: [u32; 2],
}

/// Yields the positions of the set bits.
fn iter_bits(mask: u32) -> impl Iterator<Item = usize> {
    let remainders = std::iter::successors(Some(mask), |mask| Some(mask & mask.wrapping_sub(1)));
    remainders.take_while(|mask| *mask != 0).map(|mask| mask.trailing_zeros() as usize)
}

impl<T: GroupedRecord> Overlay<T> {
    pub fn create_empty() -> Self {
        Self {
            index: ShardedTable::default(),
            blocks: VecDeque::new(),
            // Every test of a few blocks then covers the wraparound.
            first_block_number: u32::MAX - 2,
            hash_keys: bytemuck::cast(RandomState::new().hash_one(())),
        }
    }

    #[inline]
    fn hash_group(&self, group: u32) -> u32 {
        let product = (group ^ self.hash_keys[0]).wrapping_mul(self.hash_keys[1] | 1);
        let product = (product ^ product >> 16).wrapping_mul(0x7FEB_352D);
        let product = (product ^ product >> 15).wrapping_mul(0x846C_A68B);
        product ^ product >> 16
    }

    #[inline]
    fn prefetch_entry(&self, hash: u32) {
        self.index.get_shard(hash).prefetch_slot(hash);
    }

    #[inline]
    pub fn prefetch_group(&self, group: u32) {
        self.prefetch_entry(self.hash_group(group));
    }

    #[inline]
    fn find_block(&self, entry: &Entry) -> Option<&OverlayBlock<T>> {
        self.blocks.get(entry.block_number.wrapping_sub(self.first_block_number) as usize)
    }

    /// Replaces those `records` of `group` that the overlay has.
    #[inline]
    pub fn patch_group(&self, group: u32, records: &mut [T]) {
        let hash = self.hash_group(group);
        let Some(entry) = self.index.get_shard(hash).find_entry(hash, |entry| entry.hash == hash) else {
            return;
        };
        let block = self.find_block(&entry).expect("a block is released with its entries");
        for (position, record) in iter_bits(entry.mask).zip(&block.records[entry.offset as usize..]) {
            records[position] = *record;
        }
    }

    pub fn append_block(&mut self, height: u64, groups: &[WrittenGroup<'_, T>]) {
        let block_number = self.first_block_number.wrapping_add(self.blocks.len() as u32);
        let (mut replaced_entries, mut records) =
            (Vec::with_capacity(groups.len()), Vec::with_capacity(groups.len()));
        for groups in groups.chunks(PREFETCH_LENGTH) {
            for written in groups {
                self.prefetch_group(written.group);
                prefetch_item(written.records, written.mask.trailing_zeros() as usize);
            }
            for written in groups {
                let (hash, offset) = (self.hash_group(written.group), records.len() as u32);
                let is_match = |entry: &Entry| entry.hash == hash;
                let replaced = self.index.get_shard_mut(hash).replace_entry(hash, is_match, |old| Entry {
                    hash,
                    mask: old.mask | written.mask,
                    block_number,
                    offset,
                });
                records.extend(
                    iter_bits(replaced.mask | written.mask).map(|position| written.records[position]),
                );
                replaced_entries.push(Entry { hash, ..replaced });
            }
        }
        records.shrink_to_fit();
        self.blocks.push_back(OverlayBlock { height, replaced_entries, records });
    }

    /// Drops the blocks up to `applied_height`, but not the latest `unfinalized_count`.
    pub fn release_blocks(&mut self, applied_height: u64, unfinalized_count: usize) {
        while self.blocks.len() > unfinalized_count
            && let Some(block) = self.blocks.pop_front_if(|block| block.height <= applied_height)
        {
            let block_number = self.first_block_number;
            for entries in block.replaced_entries.chunks(PREFETCH_LENGTH) {
                entries.iter().for_each(|entry| self.prefetch_entry(entry.hash));
                for &Entry { hash, .. } in entries {
                    let is_match = |entry: &Entry| entry.hash == hash && entry.block_number == block_number;
                    self.index.get_shard_mut(hash).remove(hash, is_match);
                }
            }
            self.first_block_number = block_number.wrapping_add(1);
        }
    }

    /// Undoes the latest block that has not been undone.
    pub fn revert_block(&mut self) {
        for replaced in self.blocks.pop_back().expect("an unfinalized block is not released").replaced_entries
        {
            let is_retained = !replaced.is_free() && self.find_block(&replaced).is_some();
            let shard = self.index.get_shard_mut(replaced.hash);
            shard.remove(replaced.hash, |entry| entry.hash == replaced.hash);
            if is_retained {
                shard.insert(replaced);
            }
        }
    }

    #[cfg(test)]
    pub fn iter_records_mut(&mut self) -> impl Iterator<Item = &mut T> {
        self.blocks.iter_mut().flat_map(|block| &mut block.records)
    }
}
