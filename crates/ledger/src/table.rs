//! A table of fixed-size records.

use std::marker::PhantomData;

use mesa_memory::{PackedRecords, Record, WideRecords, prefetch_range};
use mesa_types::merkle::ARITY;
use mesa_types::state::TableDelta;

use crate::memory::{SharedBuffer, prefetch_for_write};

/// The most records that a tree reads to recompute one node.
const MAX_GROUP_SIZE: usize = ARITY * ARITY;

/// Where a table keeps its records. An index that is only prefetched may be out of range.
pub(crate) trait RecordStorage<R>: Sync {
    /// Makes `record_count` records readable. New ones are zero.
    fn reserve_records(&mut self, record_count: usize);
    /// Makes the records at `indexes` writable in the current block.
    fn retain_records(&mut self, indexes: &[u32]);
    fn read_record(&self, index: u32) -> R;
    /// Reads the children of the Merkle node `parent`.
    #[inline]
    fn read_siblings(&self, parent: u32) -> [R; ARITY] {
        std::array::from_fn(|position| self.read_record(parent * ARITY as u32 + position as u32))
    }
    fn write_record(&self, index: u32, record: &R);
    fn prefetch_records(&self, first_index: u32, record_count: usize);
    fn prefetch_write(&self, index: u32);
}

/// A private copy of every record.
pub(crate) struct DenseStorage<R> {
    /// The packed form of each record.
    buffer: SharedBuffer,
    wide: WideRecords<R>,
}

impl<R: Record> RecordStorage<R> for DenseStorage<R> {
    fn reserve_records(&mut self, record_count: usize) {
        self.buffer.reserve_bytes(record_count * size_of::<R::Packed>());
    }

    fn retain_records(&mut self, _indexes: &[u32]) {}

    #[inline]
    fn read_record(&self, index: u32) -> R {
        self.wide.decode_record(index, self.buffer.read(index as usize))
    }

    #[inline]
    fn write_record(&self, index: u32, record: &R) {
        self.buffer
            .write(index as usize, &self.wide.encode_record(index, record, self.buffer.read(index as usize)));
    }

    #[inline]
    fn prefetch_records(&self, first_index: u32, record_count: usize) {
        let address = self.buffer.get_address::<R::Packed>(first_index as usize);
        prefetch_range(address, record_count * size_of::<R::Packed>());
    }

    #[inline]
    fn prefetch_write(&self, index: u32) {
        prefetch_for_write(self.buffer.get_address::<R::Packed>(index as usize), size_of::<R::Packed>());
    }
}

/// Records that workers read and write concurrently. Those past the length are zero, up to a multiple of
/// [`MAX_GROUP_SIZE`].
pub(crate) struct Table<R, S = DenseStorage<R>> {
    pub(crate) storage: S,
    length: u32,
    record_type: PhantomData<R>,
}

impl<R: Record> Table<R> {
    pub(crate) fn from_records(records: &[R]) -> Self {
        let PackedRecords { words, wide } = PackedRecords::from_records(records);
        Self::from_storage(DenseStorage { buffer: SharedBuffer::new(words), wide }, records.len() as u32)
    }
}

impl<R: Record, S: RecordStorage<R>> Table<R, S> {
    pub(crate) fn from_storage(storage: S, length: u32) -> Self {
        let mut table = Self { storage, length, record_type: PhantomData };
        table.reserve_records();
        table
    }

    fn reserve_records(&mut self) {
        self.storage.reserve_records((self.length as usize).next_multiple_of(MAX_GROUP_SIZE));
    }

    pub(crate) fn len(&self) -> u32 {
        self.length
    }

    /// Returns the record at `index` if it exists.
    #[inline]
    pub(crate) fn get(&self, index: u32) -> Option<R> {
        (index < self.length).then(|| self.read(index))
    }

    /// Returns the record at `index`, which exists or was truncated.
    #[inline]
    pub(crate) fn read(&self, index: u32) -> R {
        self.storage.read_record(index)
    }

    /// Returns the children of the Merkle node `parent`. Those past the length are zero.
    #[inline]
    pub(crate) fn read_siblings(&self, parent: u32) -> [R; ARITY] {
        let first_index = parent * ARITY as u32;
        match self.length.saturating_sub(first_index) >= ARITY as u32 {
            true => self.storage.read_siblings(parent),
            false => {
                std::array::from_fn(|position| self.get(first_index + position as u32).unwrap_or(R::zeroed()))
            }
        }
    }

    /// Makes the existing records at `indexes` writable in the current block.
    pub(crate) fn retain_records(&mut self, indexes: &[u32]) {
        self.storage.retain_records(indexes);
    }

    #[inline]
    pub(crate) fn write(&self, index: u32, record: &R) {
        self.storage.write_record(index, record);
    }

    /// Starts loading the `group_size` aligned records that include the one at `index`.
    #[inline]
    pub(crate) fn prefetch_group(&self, index: u32, group_size: u32) {
        self.storage.prefetch_records(index - index % group_size, group_size as usize);
    }

    #[inline]
    pub(crate) fn prefetch_write(&self, index: u32) {
        self.storage.prefetch_write(index);
    }

    /// Appends `record` and returns its index.
    pub(crate) fn push(&mut self, record: &R) -> u32 {
        let index = self.length;
        self.length += 1;
        self.reserve_records();
        self.retain_records(&[index]);
        self.write(index, record);
        index
    }

    /// Zeroes and removes the records from `length` on.
    pub(crate) fn truncate(&mut self, length: u32) {
        (length..self.length).for_each(|index| self.write(index, &R::zeroed()));
        self.length = length;
    }

    /// Copies the records at the sorted `indexes`.
    pub(crate) fn copy_records(&self, indexes: impl IntoIterator<Item = u32>) -> TableDelta<R> {
        TableDelta(indexes.into_iter().filter_map(|index| Some((index, self.get(index)?))).collect())
    }
}
