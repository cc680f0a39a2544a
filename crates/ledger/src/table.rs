//! A dense table of fixed-size records.

use mesa_memory::{PackedRecords, Record, WideRecords};
use mesa_types::merkle::ARITY;
use mesa_types::state::TableDelta;

use crate::memory::{SharedBuffer, prefetch_for_write};

/// The most records that a tree reads to recompute one node.
const MAX_GROUP_SIZE: usize = ARITY * ARITY;

/// Records that workers read and write concurrently. Those past the length are zero, up to a multiple of
/// [`MAX_GROUP_SIZE`].
pub(crate) struct Table<R> {
    /// The packed form of each record.
    buffer: SharedBuffer,
    wide: WideRecords<R>,
    length: u32,
}

impl<R: Record> Table<R> {
    pub(crate) fn new(records: PackedRecords<R>) -> Self {
        let length = records.get_length() as u32;
        let mut table = Self { buffer: SharedBuffer::new(records.words), wide: records.wide, length };
        table.reserve_records();
        table
    }

    pub(crate) fn from_records(records: &[R]) -> Self {
        Self::new(PackedRecords::from_records(records))
    }

    fn reserve_records(&mut self) {
        self.buffer
            .reserve_bytes((self.length as usize).next_multiple_of(MAX_GROUP_SIZE) * size_of::<R::Packed>());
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
        self.wide.decode_record(index, self.buffer.read(index as usize))
    }

    #[inline]
    pub(crate) fn write(&self, index: u32, record: &R) {
        self.buffer
            .write(index as usize, &self.wide.encode_record(index, record, self.buffer.read(index as usize)));
    }

    #[inline]
    pub(crate) fn prefetch_record(&self, index: u32) {
        self.buffer.prefetch_element::<R::Packed>(index as usize);
    }

    /// Starts loading the record at `index` and its siblings in the Merkle tree.
    #[inline]
    pub(crate) fn prefetch_siblings(&self, index: u32) {
        self.buffer.prefetch_element::<[R::Packed; ARITY]>(index as usize / ARITY);
    }

    #[inline]
    pub(crate) fn prefetch_write(&self, index: u32) {
        let address = self.buffer.get_address::<R::Packed>(index as usize);
        prefetch_for_write(address, 1);
        if !size_of::<R::Packed>().is_power_of_two() {
            prefetch_for_write(address.wrapping_byte_add(size_of::<R::Packed>() - 1), 1);
        }
    }

    /// Appends `record` and returns its index.
    pub(crate) fn push(&mut self, record: &R) -> u32 {
        let index = self.length;
        self.length += 1;
        self.reserve_records();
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
