//! The index of the receipts that no sorted run covers yet: an append-only list under a chained hash table.
//!
//! A lookup first adds the newest entries to the table, so a validator that serves no lookups does not build it.

use parking_lot::Mutex;

use super::keys::IndexScan;

#[derive(Default)]
pub(crate) struct MemoryIndex {
    entries: Vec<u64>,
    expected_entry_count: usize,
    table: Mutex<HashTable>,
}

/// Covers a prefix of the entries.
#[derive(Default)]
struct HashTable {
    /// For each entry, the position of the preceding one in its bucket plus one, or 0.
    links: Vec<u32>,
    /// For each bucket, the position of its newest entry plus one, or 0.
    buckets: Vec<u32>,
}

fn compute_bucket(key: u32, bucket_count: usize) -> usize {
    ((u64::from(key.wrapping_mul(0x9E37_79B9)) * bucket_count as u64) >> 32) as usize
}

impl MemoryIndex {
    /// Returns the entries in insertion order.
    pub fn get_entries(&self) -> &[u64] {
        &self.entries
    }

    /// Adds a block's `entries`, whose ordinals count from `first_ordinal`. The table is sized for
    /// `expected_entry_count` entries.
    pub fn insert(&mut self, entries: &[u64], first_ordinal: u32, expected_entry_count: usize) {
        self.expected_entry_count = expected_entry_count;
        self.entries.extend(entries.iter().map(|entry| entry + u64::from(first_ordinal)));
    }

    /// Removes the entries and keeps the allocations.
    pub fn clear(&mut self) {
        let table = self.table.get_mut();
        self.entries.clear();
        table.links.clear();
        table.buckets.clear();
    }

    pub fn find_ordinals(&self, scan: &IndexScan) -> Vec<u32> {
        if self.entries.is_empty() {
            return Vec::new();
        }
        let HashTable { links, buckets } = &mut *self.table.lock();
        if buckets.is_empty() {
            buckets.resize(self.expected_entry_count / 4 + 1, 0);
        }
        let (bucket_count, linked_count) = (buckets.len(), links.len());
        links.extend(self.entries[linked_count..].iter().zip(linked_count as u32 + 1..).map(
            |(entry, link)| {
                std::mem::replace(&mut buckets[compute_bucket((entry >> 32) as u32, bucket_count)], link)
            },
        ));
        let follow_link = |link: u32| link.checked_sub(1).map(|position| position as usize);
        let newest = follow_link(buckets[compute_bucket(scan.key, bucket_count)]);
        let descending = std::iter::successors(newest, |position| follow_link(links[*position]))
            .map(|position| self.entries[position])
            .take_while(|entry| *entry as u32 >= scan.start)
            .filter(|entry| (entry >> 32) as u32 == scan.key && (*entry as u32) < scan.end)
            .map(|entry| entry as u32);
        if scan.is_descending {
            return descending.take(scan.limit).collect();
        }
        descending.collect::<Vec<_>>().into_iter().rev().take(scan.limit).collect()
    }
}
