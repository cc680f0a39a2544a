//! A table of records with a write log and a derived index. All writes go through it, so the undo data and the
//! invariant checks see every change that a program makes.

use std::marker::PhantomData;
use std::ops::Deref;

use bytemuck::Pod;

use crate::column::Column;
use crate::groups::{BlockStorage, GroupVerifier, GroupedRecord};
use crate::prefetch::{PREFETCH_LENGTH, prefetch_item};
use crate::radix_sort::sort_by_index;

/// The memory of a table's records.
pub trait Storage<T> {
    fn get_length(&self) -> usize;
    /// Truncates, or extends with zeroed records.
    fn set_length(&mut self, length: usize);
    fn get_record(&self, index: usize) -> T;
    fn update_record<R>(&mut self, index: usize, change: impl FnOnce(&mut T) -> R) -> R;
    /// Starts to load what `prefetch_record` itself reads.
    fn prefetch_location(&self, _index: usize) {}
    /// Does nothing if `index` does not exist.
    fn prefetch_record(&self, index: usize);
}

impl<T: Pod> Storage<T> for Column<T> {
    #[inline]
    fn get_length(&self) -> usize {
        self.len()
    }

    #[inline]
    fn set_length(&mut self, length: usize) {
        self.resize(length);
    }

    #[inline]
    fn get_record(&self, index: usize) -> T {
        self[index]
    }

    #[inline(always)]
    fn update_record<R>(&mut self, index: usize, change: impl FnOnce(&mut T) -> R) -> R {
        change(&mut self[index])
    }

    #[inline]
    fn prefetch_record(&self, index: usize) {
        prefetch_item(self, index);
    }
}

/// Lookup structures that are a function of a table's records.
pub trait Index<T>: Default {
    fn insert(&mut self, index: u32, record: &T);
    fn remove(&mut self, index: u32, record: &T);
    /// Whether replacing `old` with `new` leaves the index as it is.
    fn has_same_keys(old: &T, new: &T) -> bool;
}

impl<T> Index<T> for () {
    fn insert(&mut self, _: u32, _: &T) {}
    fn remove(&mut self, _: u32, _: &T) {}
    fn has_same_keys(_: &T, _: &T) -> bool {
        true
    }
}

/// The records of one table that a block wrote.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct ChangeLists<I, R> {
    pub old_length: u32,
    /// Ascending and distinct.
    pub indexes: I,
    /// The prior value for each of `indexes`; zeroed if the block appended the record.
    pub before: R,
    /// The value after the block for each of `indexes`.
    pub after: R,
}

pub type Changes<T> = ChangeLists<Vec<u32>, Vec<T>>;
pub type ChangeSlices<'a, T> = ChangeLists<&'a [u32], &'a [T]>;

impl<T: Pod, I: Deref<Target = [u32]>, R: Deref<Target = [T]>> ChangeLists<I, R> {
    pub fn as_slices(&self) -> ChangeSlices<'_, T> {
        ChangeLists {
            old_length: self.old_length,
            indexes: &self.indexes,
            before: &self.before,
            after: &self.after,
        }
    }

    pub fn get_new_length(&self) -> u32 {
        self.indexes.last().map_or(0, |index| index + 1).max(self.old_length)
    }

    /// Returns the value before the block of the record at `index`. `records` are the table after the block.
    pub fn find_prior_record(&self, records: &[T], index: u32) -> Option<T> {
        match self.indexes.binary_search(&index) {
            Ok(position) => Some(self.before[position]),
            Err(_) => records.get(index as usize).copied(),
        }
    }

    /// Gives `records`, which are those from `first_index` after the block, their prior values.
    pub fn restore_records(&self, first_index: u32, records: &mut [T]) {
        let start = self.indexes.partition_point(|index| *index < first_index);
        for (index, before) in self.indexes[start..].iter().zip(&self.before[start..]) {
            let Some(record) = records.get_mut((index - first_index) as usize) else { break };
            *record = *before;
        }
    }

    /// Yields the index, the prior value and the new value of each changed record.
    pub fn iter_pairs(&self) -> impl Iterator<Item = (u32, &T, &T)> {
        let values = self.before.iter().zip(self.after.iter());
        self.indexes.iter().zip(values).map(|(&index, (before, after))| (index, before, after))
    }
}

/// The first write to each record in a table's log.
pub struct Writes {
    /// Ascending and distinct.
    pub indexes: Vec<u32>,
    log_positions: Vec<u32>,
}

fn gather_records<T>(
    indexes: &[u32],
    prefetch_location: impl Fn(usize),
    prefetch_record: impl Fn(usize),
    get_record: impl Fn(usize) -> T,
) -> Vec<T> {
    let mut values = Vec::with_capacity(indexes.len());
    for indexes in indexes.chunks(PREFETCH_LENGTH) {
        indexes.iter().for_each(|index| prefetch_location(*index as usize));
        indexes.iter().for_each(|index| prefetch_record(*index as usize));
        values.extend(indexes.iter().map(|index| get_record(*index as usize)));
    }
    values
}

/// Records and an index that follows them.
pub struct IndexedTable<T, I, S = Column<T>> {
    records: S,
    lookup: I,
    record_type: PhantomData<T>,
}

impl<T: Pod, I: Index<T>, S: Storage<T>> IndexedTable<T, I, S> {
    pub fn new(records: S) -> Self {
        let mut lookup = I::default();
        for index in 0..records.get_length() {
            lookup.insert(index as u32, &records.get_record(index));
        }
        Self { records, lookup, record_type: PhantomData }
    }

    #[inline]
    pub fn get_lookup(&self) -> &I {
        &self.lookup
    }

    #[cfg(test)]
    pub fn get_lookup_mut(&mut self) -> &mut I {
        &mut self.lookup
    }

    #[inline(always)]
    pub fn update_record<R>(&mut self, index: u32, change: impl FnOnce(&mut T) -> R) -> R {
        self.records.update_record(index as usize, |record| {
            let old = *record;
            let output = change(record);
            if !I::has_same_keys(&old, record) {
                self.lookup.remove(index, &old);
                self.lookup.insert(index, record);
            }
            output
        })
    }

    pub fn append_record(&mut self, record: T) -> u32 {
        let index = self.records.get_length();
        self.records.set_length(index + 1);
        self.records.update_record(index, |zeroed| *zeroed = record);
        self.lookup.insert(index as u32, &record);
        index as u32
    }

    pub fn truncate_records(&mut self, length: usize) {
        for index in length..self.records.get_length() {
            self.lookup.remove(index as u32, &self.records.get_record(index));
        }
        self.records.set_length(length);
    }

    /// Undoes the latest block that has not been undone.
    pub fn revert_changes(&mut self, changes: ChangeSlices<'_, T>) {
        // A key may have moved between records, so all removals precede all insertions.
        for &index in changes.indexes {
            self.lookup.remove(index, &self.records.get_record(index as usize));
        }
        self.records.set_length(changes.old_length as usize);
        for (&index, before) in changes.indexes.iter().zip(changes.before) {
            if index < changes.old_length {
                self.records.update_record(index as usize, |record| *record = *before);
                self.lookup.insert(index, before);
            }
        }
    }
}

impl<T: Pod, I> Deref for IndexedTable<T, I> {
    type Target = [T];

    #[inline]
    fn deref(&self) -> &[T] {
        &self.records
    }
}

pub type VerifiedTable<T> = LoggedTable<T, (), BlockStorage<T>>;

pub struct LoggedTable<T, I = (), S = Column<T>> {
    table: IndexedTable<T, I, S>,
    /// The overwritten values, in write order, since the last `clear_log`. Of consecutive writes to one record,
    /// only the first is logged, unless the savepoint lies between them.
    log: Vec<T>,
    /// The index of each record in `log`. One list of pairs would misalign the records, which stalls their copies.
    log_indexes: Vec<u32>,
    /// A length of `log`.
    savepoint: usize,
    /// The length of the table at the savepoint.
    savepoint_length: usize,
    old_length: u32,
}

impl<T: Pod, I> LoggedTable<T, I> {
    #[inline]
    pub fn find_record(&self, index: u32) -> Option<&T> {
        self.table.records.get(index as usize)
    }
}

impl<T: GroupedRecord> VerifiedTable<T> {
    pub fn from_verifier(verifier: GroupVerifier<T>) -> Self {
        Self::from_table(IndexedTable {
            records: BlockStorage::new(verifier),
            lookup: (),
            record_type: PhantomData,
        })
    }

    pub fn get_verifier(&self) -> &GroupVerifier<T> {
        self.table.records.get_verifier()
    }

    pub fn get_storage_mut(&mut self) -> &mut BlockStorage<T> {
        &mut self.table.records
    }

    pub fn end_block(&mut self) {
        self.clear_log();
        self.table.records.end_block();
    }

    /// Undoes the latest block that has not been undone, and returns the groups that it wrote.
    pub fn revert_block(&mut self) -> Vec<u32> {
        let groups = self.table.records.revert_block();
        self.clear_log();
        groups
    }
}

impl<T: Pod, I: Index<T>> LoggedTable<T, I> {
    pub fn new(records: Column<T>) -> Self {
        Self::from_table(IndexedTable::new(records))
    }

    /// Undoes the latest block that has not been undone.
    pub fn revert_changes(&mut self, changes: &Changes<T>) {
        self.table.revert_changes(changes.as_slices());
        self.old_length = changes.old_length;
    }
}

impl<T: Pod, I: Index<T>, S: Storage<T>> LoggedTable<T, I, S> {
    fn from_table(table: IndexedTable<T, I, S>) -> Self {
        Self {
            old_length: table.records.get_length() as u32,
            table,
            log: Vec::new(),
            log_indexes: Vec::new(),
            savepoint: 0,
            savepoint_length: 0,
        }
    }

    pub fn get_lookup(&self) -> &I {
        &self.table.lookup
    }

    #[cfg(test)]
    pub fn get_lookup_mut(&mut self) -> &mut I {
        &mut self.table.lookup
    }

    #[inline]
    pub fn get_storage(&self) -> &S {
        &self.table.records
    }

    #[inline]
    pub fn get_length(&self) -> usize {
        self.table.records.get_length()
    }

    /// Returns a copy of a record that exists.
    #[inline(always)]
    pub fn get_record(&self, index: u32) -> T {
        self.table.records.get_record(index as usize)
    }

    /// Returns a copy of the record at `index`, if that exists.
    #[inline(always)]
    pub fn copy_record(&self, index: u32) -> Option<T> {
        if (index as usize) < self.get_length() { Some(self.get_record(index)) } else { None }
    }

    /// Changes an existing record and returns what `change` returns.
    #[inline]
    pub fn update_record<R>(&mut self, index: u32, change: impl FnOnce(&mut T) -> R) -> R {
        self.table.update_record(index, |record| {
            if self.log_indexes[self.savepoint..].last() != Some(&index) {
                self.log_indexes.push(index);
                self.log.extend_from_slice(std::slice::from_ref(record));
            }
            change(record)
        })
    }

    pub fn append_record(&mut self, record: T) -> u32 {
        let index = self.table.append_record(record);
        self.log.push(T::zeroed());
        self.log_indexes.push(index);
        index
    }

    /// Writes `record` at `index`, or appends it if that is `None`. Returns its index.
    pub fn store_record(&mut self, index: Option<u32>, record: T) -> u32 {
        let Some(index) = index else { return self.append_record(record) };
        self.update_record(index, |stored| *stored = record);
        index
    }

    pub fn list_writes(&self) -> Writes {
        let mut writes: Vec<(u32, u32)> =
            self.log_indexes.iter().copied().zip(0..self.log.len() as u32).collect();
        sort_by_index(&mut writes, |write| write.0);
        // Unlike `Vec::dedup`, the loop has no data-dependent branch.
        let (mut indexes, mut log_positions) = (vec![0; writes.len()], vec![0; writes.len()]);
        let (mut length, mut previous_index) = (0, u32::MAX);
        for (index, position) in writes {
            (indexes[length], log_positions[length]) = (index, position);
            length += usize::from(index != previous_index);
            previous_index = index;
        }
        indexes.truncate(length);
        log_positions.truncate(length);
        Writes { indexes, log_positions }
    }

    /// `writes` is the result of `list_writes` for the current log.
    pub fn collect_changes(&self, writes: &Writes) -> Changes<T> {
        Changes {
            old_length: self.old_length,
            indexes: writes.indexes.clone(),
            before: gather_records(
                &writes.log_positions,
                |_| (),
                |position| prefetch_item(&self.log, position),
                |position| self.log[position],
            ),
            after: gather_records(
                &writes.indexes,
                |index| self.table.records.prefetch_location(index),
                |index| self.table.records.prefetch_record(index),
                |index| self.table.records.get_record(index),
            ),
        }
    }

    pub fn list_changes(&self) -> Changes<T> {
        self.collect_changes(&self.list_writes())
    }

    /// Ends a block.
    pub fn clear_log(&mut self) {
        self.log.clear();
        self.log_indexes.clear();
        (self.savepoint, self.old_length) = (0, self.table.records.get_length() as u32);
    }
}

/// A table whose latest writes within a block can be undone.
pub trait Revertible {
    fn set_savepoint(&mut self);
    /// Undoes the updates and appends since `set_savepoint`.
    fn revert_to_savepoint(&mut self);
}

impl<T: Pod, I: Index<T>, S: Storage<T>> Revertible for LoggedTable<T, I, S> {
    fn set_savepoint(&mut self) {
        (self.savepoint, self.savepoint_length) = (self.log.len(), self.table.records.get_length());
    }

    fn revert_to_savepoint(&mut self) {
        self.table.truncate_records(self.savepoint_length);
        let (indexes, old_records) =
            (self.log_indexes.split_off(self.savepoint), self.log.split_off(self.savepoint));
        for (index, old) in indexes.into_iter().zip(old_records).rev() {
            if (index as usize) < self.savepoint_length {
                self.update_record(index, |record| *record = old);
            }
        }
        self.log.truncate(self.savepoint);
        self.log_indexes.truncate(self.savepoint);
    }
}

impl<T: Pod, I> Deref for LoggedTable<T, I> {
    type Target = [T];

    #[inline]
    fn deref(&self) -> &[T] {
        &self.table.records
    }
}
