//! The index of the receipts that no sorted run covers yet: an append-only list, in segments that each have a chained
//! hash table.
//!
//! A lookup first adds the newest entries to the tables, so a validator that serves no lookups does not build them.

use parking_lot::{RwLock, RwLockReadGuard, RwLockWriteGuard};

use super::keys::IndexScan;

/// A search follows a key's chain through whole segments, so this bounds its cost for a frequent key.
const SEGMENT_ENTRY_COUNT: usize = 1 << 17;

#[derive(Default)]
pub(crate) struct MemoryIndex {
    entries: Vec<u64>,
    /// The number of buckets of each segment.
    bucket_count: usize,
    tables: RwLock<HashTables>,
}

/// Covers a prefix of the entries. A link is the position of an entry plus one, or 0.
#[derive(Default)]
struct HashTables {
    /// For each entry, the link to the preceding one in its bucket.
    links: Vec<u32>,
    /// For each bucket of each segment, the link to its newest entry.
    buckets: Vec<u32>,
}

impl MemoryIndex {
    /// Returns the entries in insertion order.
    pub fn get_entries(&self) -> &[u64] {
        &self.entries
    }

    /// Adds a block's `entries`, whose ordinals count from `first_ordinal`. The first call sizes the tables for
    /// `expected_entry_count` entries.
    pub fn insert(&mut self, entries: &[u64], first_ordinal: u32, expected_entry_count: usize) {
        if self.entries.is_empty() {
            self.bucket_count = expected_entry_count.clamp(1, SEGMENT_ENTRY_COUNT);
        }
        self.entries.extend(entries.iter().map(|entry| entry + u64::from(first_ordinal)));
    }

    /// Removes the entries and keeps the allocations.
    pub fn clear(&mut self) {
        let tables = self.tables.get_mut();
        self.entries.clear();
        tables.links.clear();
        tables.buckets.clear();
    }

    fn compute_bucket(&self, segment_index: usize, key: u32) -> usize {
        let offset = (u64::from(key.wrapping_mul(0x9E37_79B9)) * self.bucket_count as u64) >> 32;
        segment_index * self.bucket_count + offset as usize
    }

    /// Returns the tables, once they cover every entry.
    fn complete_tables(&self) -> RwLockReadGuard<'_, HashTables> {
        let tables = self.tables.read();
        if tables.links.len() == self.entries.len() {
            return tables;
        }
        drop(tables);
        let mut tables = self.tables.write();
        let HashTables { links, buckets } = &mut *tables;
        buckets.resize(self.entries.len().div_ceil(SEGMENT_ENTRY_COUNT) * self.bucket_count, 0);
        links.extend((links.len()..self.entries.len()).map(|position| {
            let bucket =
                self.compute_bucket(position / SEGMENT_ENTRY_COUNT, (self.entries[position] >> 32) as u32);
            std::mem::replace(&mut buckets[bucket], position as u32 + 1)
        }));
        RwLockWriteGuard::downgrade(tables)
    }

    pub fn find_ordinals(&self, scan: &IndexScan) -> Vec<u32> {
        let overlaps_scan = |(_, segment): &(usize, &[u64])| {
            (segment[0] as u32) < scan.end && segment[segment.len() - 1] as u32 >= scan.start
        };
        let mut segments = self.entries.chunks(SEGMENT_ENTRY_COUNT).enumerate().filter(overlaps_scan);
        let (tables, mut ordinals) = (std::cell::LazyCell::new(|| self.complete_tables()), Vec::new());
        let follow_link = |link: u32| link.checked_sub(1).map(|position| position as usize);
        while ordinals.len() < scan.limit
            && let Some((index, _)) = if scan.is_descending { segments.next_back() } else { segments.next() }
        {
            let newest = follow_link(tables.buckets[self.compute_bucket(index, scan.key)]);
            let descending = std::iter::successors(newest, |position| follow_link(tables.links[*position]))
                .map(|position| self.entries[position])
                .take_while(|entry| *entry as u32 >= scan.start)
                .filter(|entry| (entry >> 32) as u32 == scan.key && (*entry as u32) < scan.end)
                .map(|entry| entry as u32);
            let found_count = ordinals.len();
            if scan.is_descending {
                ordinals.extend(descending.take(scan.limit - found_count));
            } else {
                ordinals.extend(descending);
                ordinals[found_count..].reverse();
            }
        }
        ordinals.truncate(scan.limit);
        ordinals
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::history::keys::pack_entry;

    #[test]
    fn search_matches_a_linear_one_across_segments_and_insertions() {
        // Three entries per receipt, so that some receipts span two segments.
        let list_entries =
            |ordinal| [7, 8 + ordinal % 1009, 5000 + ordinal].map(|key| pack_entry(key, ordinal));
        let (mut index, block_entries) =
            (MemoryIndex::default(), Vec::from_iter((0..20_000).flat_map(list_entries)));
        for first_ordinal in [0, 20_000, 40_000] {
            index.insert(&block_entries, first_ordinal, 1 << 21);
            for key in [6, 7, 8, 5000, 6845] {
                for (start, end, limit) in
                    [(0, u32::MAX, usize::MAX), (21_845, 43_691, 3), (9, 21_846, 30_000)]
                {
                    let entries = index.get_entries().iter().filter(|entry| (*entry >> 32) as u32 == key);
                    let ordinals =
                        entries.map(|entry| *entry as u32).filter(|ordinal| (start..end).contains(ordinal));
                    let scan = IndexScan { key, start, end, is_descending: false, limit };
                    assert_eq!(index.find_ordinals(&scan), Vec::from_iter(ordinals.clone().take(limit)));
                    let scan = IndexScan { is_descending: true, ..scan };
                    assert_eq!(index.find_ordinals(&scan), Vec::from_iter(ordinals.rev().take(limit)));
                }
            }
        }
    }
}
