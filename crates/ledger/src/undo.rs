//! The prior values from which a block is rolled back.

use mesa_memory::Record;
use mesa_types::state::TableDelta;
use rustc_hash::{FxBuildHasher, FxHashSet};

use crate::table::{RecordStorage, Table};

const PREFETCH_DISTANCE: usize = 24;
/// The records that are copied while they are still in the cache.
const COPY_PART_RECORD_COUNT: usize = 1024;
/// A journal reserves memory for at most this many distinct indexes.
const MAX_RESERVED_INDEXES: usize = 64;

/// Records copied before a block runs, sorted by index.
///
/// Copying ahead, rather than logging each write, keeps the undo correct even if the scheduler runs
/// transactions in the wrong order. The tie-break depends on that.
pub(crate) struct Checkpoint<R> {
    length: u32,
    indexes: Vec<u32>,
    /// The record at each of `indexes`.
    priors: Vec<R>,
}

impl<R: Record> Checkpoint<R> {
    /// Makes the existing records among the sorted `indexes` writable, and copies them.
    pub(crate) fn new(table: &mut Table<R, impl RecordStorage<R>>, mut indexes: Vec<u32>) -> Self {
        indexes.truncate(indexes.partition_point(|index| *index < table.len()));
        let mut priors = Vec::with_capacity(indexes.len());
        for part in indexes.chunks(COPY_PART_RECORD_COUNT) {
            table.retain_records(part);
            priors.extend(part.iter().map(|index| table.read(*index)));
        }
        Self { length: table.len(), indexes, priors }
    }

    /// Adds the records at `indexes` that the checkpoint does not cover yet.
    pub(crate) fn extend(&mut self, table: &mut Table<R, impl RecordStorage<R>>, mut indexes: Vec<u32>) {
        indexes.retain(|index| *index < self.length && self.get_prior(*index).is_none());
        sort_distinct(&mut indexes);
        table.retain_records(&indexes);
        // Merges from the end, so that each record moves once.
        let mut end = self.indexes.len();
        self.indexes.resize(end + indexes.len(), 0);
        self.priors.resize(end + indexes.len(), R::zeroed());
        for (earlier_count, &index) in indexes.iter().enumerate().rev() {
            let start = self.indexes[..end].partition_point(|saved| *saved < index);
            let position = start + earlier_count;
            self.indexes.copy_within(start..end, position + 1);
            self.priors.copy_within(start..end, position + 1);
            (self.indexes[position], self.priors[position], end) = (index, table.read(index), start);
        }
    }

    pub(crate) fn count_records(&self) -> usize {
        self.indexes.len()
    }

    pub(crate) fn get_prior(&self, index: u32) -> Option<&R> {
        self.indexes.binary_search(&index).ok().map(|position| &self.priors[position])
    }

    /// Returns the sorted indexes of the saved and the appended records.
    pub(crate) fn list_candidates(&self, table: &Table<R, impl RecordStorage<R>>) -> Vec<u32> {
        self.indexes.iter().copied().chain(self.length..table.len()).collect()
    }

    /// Returns the changed and the appended records among `part`, a slice of [`Self::list_candidates`].
    pub(crate) fn find_changes(
        &self,
        table: &Table<R, impl RecordStorage<R>>,
        part: &[u32],
    ) -> TableDelta<R> {
        let priors = &self.priors[self.indexes.partition_point(|index| Some(index) < part.first())..];
        let mut changes = Vec::with_capacity(part.len());
        part.iter().take(PREFETCH_DISTANCE).for_each(|index| table.prefetch_group(*index, 1));
        for (position, index) in part.iter().enumerate() {
            part.get(position + PREFETCH_DISTANCE).inspect(|upcoming| table.prefetch_group(**upcoming, 1));
            let record = table.read(*index);
            if priors.get(position).is_none_or(|prior| *prior != record) {
                changes.push((*index, record));
            }
        }
        TableDelta(changes)
    }

    /// Restores `table` and returns the sorted indexes that may have changed.
    pub(crate) fn restore_records(self, table: &mut Table<R, impl RecordStorage<R>>) -> Vec<u32> {
        self.indexes.iter().zip(&self.priors).for_each(|(index, prior)| table.write(*index, prior));
        let candidates = self.list_candidates(table);
        table.truncate(self.length);
        candidates
    }
}

fn sort_distinct(indexes: &mut Vec<u32>) {
    indexes.sort_unstable();
    indexes.dedup();
}

pub(crate) fn list_indexes<R>(delta: &TableDelta<R>) -> Vec<u32> {
    delta.0.iter().map(|(index, _)| *index).collect()
}

/// Prior values in write order, for tables whose written indexes are not known before execution.
/// Each journal is behind its table's mutex, so the order is the actual one.
#[derive(Default)]
pub(crate) struct Journal<R> {
    /// The table's length before the first write.
    pub(crate) length: u32,
    pub(crate) priors: Vec<(u32, R)>,
}

impl<R> Journal<R> {
    pub(crate) fn new(length: usize) -> Self {
        Self { length: length as u32, priors: Vec::new() }
    }

    /// Returns the appended records and those that differ from their value before the first write.
    pub(crate) fn compute_delta(&self, read_record: impl Fn(u32) -> R) -> TableDelta<R>
    where
        R: PartialEq,
    {
        // Most writes repeat an index, so dropping the repeats first leaves little to sort.
        let mut seen_indexes =
            FxHashSet::with_capacity_and_hasher(self.priors.len().min(MAX_RESERVED_INDEXES), FxBuildHasher);
        let first_writes = self.priors.iter().filter(|(index, _)| seen_indexes.insert(*index));
        let mut changes = Vec::with_capacity(self.priors.len().min(MAX_RESERVED_INDEXES));
        changes.extend(first_writes.filter_map(|(index, prior)| {
            let record = read_record(*index);
            (*index >= self.length || record != *prior).then_some((*index, record))
        }));
        changes.sort_unstable_by_key(|(index, _)| *index);
        TableDelta(changes)
    }

    /// Returns the written indexes, sorted and without repeats.
    pub(crate) fn list_written(&self) -> Vec<u32> {
        let mut indexes: Vec<u32> = self.priors.iter().map(|(index, _)| *index).collect();
        sort_distinct(&mut indexes);
        indexes
    }
}
