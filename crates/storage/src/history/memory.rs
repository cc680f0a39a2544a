//! The index of the receipts that no sorted run covers yet: an append-only chained hash table.

use super::keys::IndexScan;

#[derive(Default)]
pub(crate) struct MemoryIndex {
    entries: Vec<u64>,
    /// For each entry, the position of the preceding one in its bucket plus one, or 0.
    links: Vec<u32>,
    /// For each bucket, the position of its newest entry plus one, or 0.
    buckets: Vec<u32>,
}

impl MemoryIndex {
    /// Returns the entries in insertion order.
    pub fn get_entries(&self) -> &[u64] {
        &self.entries
    }

    /// Adds a block's `entries`, whose ordinals count from `first_ordinal`. The first call sizes the table for
    /// `expected_entry_count` entries.
    pub fn insert(&mut self, entries: &[u64], first_ordinal: u32, expected_entry_count: usize) {
        if self.buckets.is_empty() && !entries.is_empty() {
            self.buckets = vec![0; expected_entry_count / 4 + 1];
        }
        for entry in entries {
            let bucket = self.get_bucket((entry >> 32) as u32);
            self.entries.push(entry + u64::from(first_ordinal));
            self.links.push(std::mem::replace(&mut self.buckets[bucket], self.entries.len() as u32));
        }
    }

    /// Removes the entries and keeps the allocations.
    pub fn clear(&mut self) {
        self.entries.clear();
        self.links.clear();
        self.buckets.clear();
    }

    fn get_bucket(&self, key: u32) -> usize {
        ((u64::from(key.wrapping_mul(0x9E37_79B9)) * self.buckets.len() as u64) >> 32) as usize
    }

    pub fn find_ordinals(&self, scan: &IndexScan) -> Vec<u32> {
        let follow_link = |link: &u32| link.checked_sub(1).map(|position| position as usize);
        let newest = self.buckets.get(self.get_bucket(scan.key)).and_then(follow_link);
        let descending = std::iter::successors(newest, |position| follow_link(&self.links[*position]))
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
