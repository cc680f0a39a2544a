//! The prior values from which a block is rolled back.

use bytemuck::Pod;
use mesa_types::state::TableDelta;
use rustc_hash::FxHashSet;

use crate::sort::sort_distinct;
use crate::table::Table;

const PREFETCH_DISTANCE: usize = 24;

/// Records copied before a block runs, sorted by index.
///
/// Copying ahead, rather than logging each write, keeps the undo correct even if the scheduler runs
/// transactions in the wrong order. The tie-break depends on that.
pub(crate) struct Checkpoint<R> {
    length: u32,
    priors: TableDelta<R>,
}

impl<R: Pod + PartialEq + Sync> Checkpoint<R> {
    pub(crate) fn new(table: &Table<R>, indexes: &[u32]) -> Self {
        let mut priors = Vec::with_capacity(indexes.len() + 1);
        for (position, &index) in indexes.iter().enumerate() {
            if let Some(upcoming) = indexes.get(position + PREFETCH_DISTANCE) {
                table.prefetch_record(*upcoming);
            }
            priors.extend(table.get(index).map(|record| (index, record)));
        }
        Self { length: table.len(), priors: TableDelta(priors) }
    }

    /// Adds the records at `indexes` that the checkpoint does not cover yet.
    pub(crate) fn extend(&mut self, table: &Table<R>, mut indexes: Vec<u32>) {
        indexes.retain(|index| *index < self.length && self.priors.get(*index).is_none());
        sort_distinct(&mut indexes);
        if !indexes.is_empty() {
            self.priors.0.extend(table.copy_records(indexes).0);
            self.priors.0.sort_by_key(|(index, _)| *index);
        }
    }

    pub(crate) fn count_records(&self) -> usize {
        self.priors.0.len()
    }

    pub(crate) fn get_prior(&self, index: u32) -> Option<&R> {
        self.priors.get(index)
    }

    /// Returns the changed and appended records, and forgets the unchanged ones.
    pub(crate) fn compute_delta(&mut self, table: &Table<R>) -> TableDelta<R> {
        let mut changes = Vec::with_capacity(self.priors.0.len());
        let mut kept_count = 0;
        for position in 0..self.priors.0.len() {
            if let Some((upcoming, _)) = self.priors.0.get(position + PREFETCH_DISTANCE) {
                table.prefetch_record(*upcoming);
            }
            let (index, prior) = self.priors.0[position];
            let record = table.read(index);
            if record != prior {
                changes.push((index, record));
                self.priors.0[kept_count] = (index, prior);
                kept_count += 1;
            }
        }
        self.priors.0.truncate(kept_count);
        changes.extend(table.copy_records(self.length..table.len()).0);
        TableDelta(changes)
    }

    /// Restores `table` and returns the sorted indexes that changed.
    pub(crate) fn restore_records(self, table: &mut Table<R>) -> Vec<u32> {
        self.priors.0.iter().for_each(|(index, prior)| table.write(*index, prior));
        let mut changed = list_indexes(&self.priors);
        changed.extend(self.length..table.len());
        table.truncate(self.length);
        changed
    }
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
        let mut seen_indexes = FxHashSet::default();
        let first_writes = self.priors.iter().filter(|(index, _)| seen_indexes.insert(*index));
        let mut changes = Vec::from_iter(first_writes.filter_map(|(index, prior)| {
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
