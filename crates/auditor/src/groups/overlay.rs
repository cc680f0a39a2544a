//! The records that the source may not have yet. A fault here causes a mismatch, because every group is verified after it
//! has passed through the overlay.
//!
//! A block appends one entry for each group that it wrote, with all of that group's records that are in the overlay. So a
//! read needs only the group's latest entry. The entries form the chains of a hash table, newest first. A link to a
//! released entry ends its chain, so a release touches no bucket.

use std::collections::VecDeque;
use std::hash::{BuildHasher, RandomState};

use super::GroupedRecord;
use crate::column::Column;
use crate::fault::Fault;
use crate::prefetch::{PREFETCH_LENGTH, prefetch_item};

/// At 300,000 transfers a second, a tenth of the accounts' buckets has an entry. The unit tests have many collisions.
const BUCKET_COUNT: usize = if cfg!(test) { 1 << 8 } else { 1 << 22 };

/// A queue whose items keep their positions. These wrap around.
struct PositionQueue<T> {
    items: VecDeque<T>,
    first_position: u32,
}

impl<T> PositionQueue<T> {
    fn create_empty() -> Self {
        // Every test of a few blocks then covers the wraparound.
        Self { items: VecDeque::new(), first_position: u32::MAX - 8 }
    }

    /// The result is beyond `items` if the item was released.
    #[inline]
    fn get_index(&self, position: u32) -> usize {
        position.wrapping_sub(self.first_position) as usize
    }

    #[inline]
    fn get_end_position(&self) -> u32 {
        self.first_position.wrapping_add(self.items.len() as u32)
    }

    fn release_items(&mut self, count: usize) {
        self.items.drain(..count);
        self.first_position = self.first_position.wrapping_add(count as u32);
        // Returns the memory that a stalled source has caused.
        if self.items.capacity() > 4 * self.items.len().max(1 << 18) {
            self.items.shrink_to(2 * self.items.len());
        }
    }
}

#[derive(Clone, Copy)]
struct Entry {
    group: u32,
    /// Bit `i` is set if the entry has the group's record `i`.
    mask: u32,
    first_record_position: u32,
    /// The value of the bucket before this entry.
    next_position: u32,
}

struct OverlayBlock {
    height: u64,
    entry_count: usize,
    record_count: usize,
}

/// A group as of the end of a block.
pub struct WrittenGroup<'a, T> {
    pub group: u32,
    /// Bit `i` is set if the block wrote `records[i]`.
    pub mask: u32,
    pub records: &'a [T],
}

pub struct Overlay<T> {
    /// The position of each chain's first entry. After a wraparound, an outdated one may lead into another chain, which
    /// has no entry of this bucket's groups.
    buckets: Column<u32>,
    entries: PositionQueue<Entry>,
    records: PositionQueue<T>,
    /// Oldest first.
    blocks: VecDeque<OverlayBlock>,
    /// Random, because clients choose the groups.
    multiplier: usize,
}

/// Yields the positions of the set bits.
fn iter_bits(mask: u32) -> impl Iterator<Item = usize> {
    let remainders = std::iter::successors(Some(mask), |mask| Some(mask & mask.wrapping_sub(1)));
    remainders.take_while(|mask| *mask != 0).map(|mask| mask.trailing_zeros() as usize)
}

impl<T: GroupedRecord> Overlay<T> {
    pub fn create_empty() -> Self {
        Self {
            buckets: Column::create_zeroed(BUCKET_COUNT),
            entries: PositionQueue::create_empty(),
            records: PositionQueue::create_empty(),
            blocks: VecDeque::new(),
            multiplier: RandomState::new().hash_one(()) as usize | 1,
        }
    }

    /// A small table has no collisions, and uses only the first pages of `buckets`.
    #[inline]
    fn get_bucket(&self, group: u32) -> usize {
        (group as usize / BUCKET_COUNT).wrapping_mul(self.multiplier).wrapping_add(group as usize)
            % BUCKET_COUNT
    }

    #[inline]
    pub fn prefetch_group(&self, group: u32) {
        prefetch_item(&self.buckets, self.get_bucket(group));
    }

    #[inline]
    fn find_entry(&self, group: u32) -> Option<&Entry> {
        let (mut position, mut end_index) = (self.buckets[self.get_bucket(group)], self.entries.items.len());
        loop {
            end_index = Some(self.entries.get_index(position)).filter(|index| *index < end_index)?;
            let entry = &self.entries.items[end_index];
            if entry.group == group {
                return Some(entry);
            }
            position = entry.next_position;
        }
    }

    /// Replaces those `records` of `group` that the overlay has.
    #[inline]
    pub fn patch_group(&self, group: u32, records: &mut [T]) {
        let Some(entry) = self.find_entry(group) else { return };
        for (position, index) in
            iter_bits(entry.mask).zip(self.records.get_index(entry.first_record_position)..)
        {
            records[position] = self.records.items[index];
        }
    }

    pub fn append_block(&mut self, height: u64, groups: &[WrittenGroup<'_, T>], fault: Option<Fault>) {
        let groups = if Fault::OverlayReleasesEarly.is_enabled(fault) { &[] } else { groups };
        let old_record_count = self.records.items.len();
        for groups in groups.chunks(PREFETCH_LENGTH) {
            for written in groups {
                self.prefetch_group(written.group);
                prefetch_item(written.records, written.mask.trailing_zeros() as usize);
            }
            for &WrittenGroup { group, mask, records } in groups {
                let (mask, bucket) =
                    (mask | self.find_entry(group).map_or(0, |entry| entry.mask), self.get_bucket(group));
                let next_position =
                    std::mem::replace(&mut self.buckets[bucket], self.entries.get_end_position());
                let first_record_position = self.records.get_end_position();
                self.entries.items.push_back(Entry { group, mask, first_record_position, next_position });
                iter_bits(mask).for_each(|position| self.records.items.push_back(records[position]));
            }
        }
        if Fault::OverlayCorruptsRecords.is_enabled(fault) {
            self.records
                .items
                .range_mut(old_record_count..)
                .for_each(|record| bytemuck::bytes_of_mut(record)[8] ^= 1);
        }
        let record_count = self.records.items.len() - old_record_count;
        self.blocks.push_back(OverlayBlock { height, entry_count: groups.len(), record_count });
    }

    /// Drops the blocks up to `applied_height`, but not the latest `unfinalized_count`.
    pub fn release_blocks(&mut self, applied_height: u64, unfinalized_count: usize) {
        while self.blocks.len() > unfinalized_count
            && let Some(block) = self.blocks.pop_front_if(|block| block.height <= applied_height)
        {
            self.entries.release_items(block.entry_count);
            self.records.release_items(block.record_count);
        }
    }

    /// Undoes the latest block that has not been undone.
    pub fn revert_block(&mut self, fault: Option<Fault>) {
        if Fault::OverlaySkipsUndo.is_enabled(fault) {
            return;
        }
        let block = self.blocks.pop_back().expect("an unfinalized block is not released");
        for _ in 0..block.entry_count {
            let entry = self.entries.items.pop_back().expect("the block has appended it");
            let bucket = self.get_bucket(entry.group);
            self.buckets[bucket] = entry.next_position;
        }
        self.records.items.truncate(self.records.items.len() - block.record_count);
    }
}
