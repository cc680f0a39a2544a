//! A dense table of fixed-size records.

use std::marker::PhantomData;

use bytemuck::Pod;
use mesa_types::Hash;
use mesa_types::state::TableDelta;
use rayon::prelude::*;

use crate::memory::{SharedBuffer, prefetch_for_write};

const LOAD_CHUNK_RECORDS: usize = 1 << 16;

/// Records that workers read and write concurrently. Memory past the length is zero.
#[derive(Default)]
pub(crate) struct Table<R> {
    buffer: SharedBuffer,
    length: u32,
    record_type: PhantomData<R>,
}

impl<R: Pod + Sync> Table<R> {
    pub(crate) fn from_records(records: &[R]) -> Self {
        let mut buffer = SharedBuffer::default();
        buffer.reserve_bytes(size_of_val(records));
        records.par_chunks(LOAD_CHUNK_RECORDS).enumerate().for_each(|(chunk_index, chunk)| {
            for (index, record) in (chunk_index * LOAD_CHUNK_RECORDS..).zip(chunk) {
                buffer.write(index, record);
            }
        });
        Self { buffer, length: records.len() as u32, record_type: PhantomData }
    }

    pub(crate) fn len(&self) -> u32 {
        self.length
    }

    /// Returns records of 32 bytes as Merkle leaves, with the padding and the truncated records.
    pub(crate) fn as_leaves(&mut self) -> &mut [Hash] {
        const { assert!(size_of::<R>() == size_of::<Hash>()) };
        self.buffer.as_mut_slice()
    }

    /// Returns the record at `index` if it exists.
    #[inline]
    pub(crate) fn get(&self, index: u32) -> Option<R> {
        (index < self.length).then(|| self.read(index))
    }

    /// Returns the record at `index`, which exists or was truncated.
    #[inline]
    pub(crate) fn read(&self, index: u32) -> R {
        self.buffer.read(index as usize)
    }

    #[inline]
    pub(crate) fn write(&self, index: u32, record: &R) {
        self.buffer.write(index as usize, record);
    }

    #[inline]
    pub(crate) fn prefetch_record(&self, index: u32) {
        self.buffer.prefetch_element::<R>(index as usize);
    }

    #[inline]
    pub(crate) fn prefetch_write(&self, index: u32) {
        prefetch_for_write(self.buffer.get_address::<R>(index as usize), size_of::<R>());
    }

    /// Replaces the `u64` field at `byte_offset` of a record.
    #[inline]
    pub(crate) fn write_field(&self, index: u32, byte_offset: usize, value: u64) {
        self.buffer.write_word::<R>(index as usize, byte_offset, value);
    }

    /// Appends `record` and returns its index.
    pub(crate) fn push(&mut self, record: &R) -> u32 {
        let index = self.length;
        self.length += 1;
        self.buffer.reserve_bytes(self.length as usize * size_of::<R>());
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
