//! The values that the transactions and events so far imply for the records that a block wrote.

use std::fmt::Debug;
use std::hash::{BuildHasher, RandomState};

use bytemuck::Pod;

use super::excerpt::TableExcerpt;
use super::{Verdict, ensure_invariant, violate_invariant};
use crate::prefetch::{prefetch_item, prefetch_value};
use crate::table::Changes;

/// Starts at the prior values, and must end at the written ones (invariant 8).
pub struct ExpectedRecords<'a, T> {
    record_name: &'static str,
    /// The table after the block.
    table: &'a TableExcerpt<T>,
    changes: &'a Changes<T>,
    values: Vec<T>,
    /// The table's length so far.
    length: u32,
    /// A hash table with linear probing. A bucket holds an index and one more than its position in `changes`, or zeros.
    buckets: Vec<[u32; 2]>,
    /// Random, because clients choose the indexes.
    multiplier: u64,
    shift: u32,
}

impl<'a, T: Pod + Debug> ExpectedRecords<'a, T> {
    pub fn new(record_name: &'static str, table: &'a TableExcerpt<T>, changes: &'a Changes<T>) -> Self {
        let bucket_count = (2 * changes.indexes.len()).next_power_of_two().max(2);
        let mut records = Self {
            record_name,
            table,
            changes,
            values: changes.before.clone(),
            length: changes.old_length,
            buckets: vec![[0; 2]; bucket_count],
            multiplier: RandomState::new().hash_one(()) | 1,
            shift: u64::BITS - bucket_count.ilog2(),
        };
        for (position, &index) in (1..).zip(&changes.indexes) {
            let mut bucket = records.hash_index(index);
            while records.buckets[bucket][1] != 0 {
                bucket = (bucket + 1) & (bucket_count - 1);
            }
            records.buckets[bucket] = [index, position];
        }
        records
    }

    /// One multiplication alone would cluster consecutive indexes for some multipliers.
    #[inline]
    fn hash_index(&self, index: u32) -> usize {
        let product = u64::from(index).wrapping_mul(self.multiplier);
        ((product ^ product >> 32).wrapping_mul(self.multiplier) >> self.shift) as usize
    }

    #[inline]
    fn find_position(&self, index: u32) -> Option<usize> {
        let mut bucket = self.hash_index(index);
        loop {
            let [stored_index, position] = self.buckets[bucket];
            if stored_index == index || position == 0 {
                return (position as usize).checked_sub(1);
            }
            bucket = (bucket + 1) & (self.buckets.len() - 1);
        }
    }

    #[inline]
    pub fn prefetch_bucket(&self, index: u32) {
        prefetch_value(&self.buckets[self.hash_index(index)]);
    }

    /// Prefetches the record in the first bucket of `index`, which usually is the right one.
    #[inline]
    pub fn prefetch_record(&self, index: u32) {
        prefetch_item(&self.values, (self.buckets[self.hash_index(index)][1] as usize).wrapping_sub(1));
    }

    /// Returns the current value of a record that is written or in the excerpt.
    #[inline]
    pub fn find_record(&self, index: u32) -> Option<&T> {
        if index >= self.length {
            return None;
        }
        self.find_position(index)
            .map(|position| &self.values[position])
            .or_else(|| self.table.records.get(&index))
    }

    /// Returns a record that exists so far and that the block wrote.
    #[inline(always)]
    pub fn get_written_record(&mut self, index: u32) -> Verdict<&mut T> {
        match self.find_position(index).filter(|_| index < self.length) {
            Some(position) => Ok(&mut self.values[position]),
            None => violate_invariant!(8, "{} {index} was not written, expected a change", self.record_name),
        }
    }

    /// Returns the index of the new record.
    pub fn append_record(&mut self, record: T) -> Verdict<u32> {
        self.length += 1;
        *self.get_written_record(self.length - 1)? = record;
        Ok(self.length - 1)
    }

    /// Ends the block. `get_invariant` numbers the difference between an actual and an expected record.
    pub fn compare_records(&self, get_invariant: impl Fn(&T, &T) -> u8) -> Verdict {
        let name = self.record_name;
        if bytemuck::cast_slice::<T, u8>(&self.values) != bytemuck::cast_slice::<T, u8>(&self.changes.after) {
            for ((index, _, actual), expected) in self.changes.iter_pairs().zip(&self.values) {
                ensure_invariant!(
                    get_invariant(actual, expected),
                    bytemuck::bytes_of(actual) == bytemuck::bytes_of(expected),
                    "{name} {index} is {actual:?}, expected {expected:?}"
                );
            }
        }
        let (actual, expected) = (self.table.length, self.length as usize);
        ensure_invariant!(
            8,
            actual == expected,
            "the {name} table has {actual} records, expected {expected}"
        );
        Ok(())
    }
}
