//! A vector of records that one thread writes and extends while others read, without a lock and without copying.

use std::marker::PhantomData;
use std::sync::OnceLock;
use std::sync::atomic::{AtomicU64, AtomicUsize, Ordering};

use bytemuck::Pod;

use crate::{MappedVec, prefetch_range};

const FIRST_SEGMENT_RECORDS: usize = 1 << 10;
/// Together the segments hold more than 2^32 records.
const SEGMENT_COUNT: usize = 23;

/// The initial records stay in the allocation that they were loaded into. Appended records go to segments of doubling
/// size, whose pages take memory only once they are written.
///
/// A record is not read or written atomically, so a reader must avoid the records that the writer is changing.
pub struct SharedVector<R> {
    initial_words: MappedVec<AtomicU64>,
    segments: [OnceLock<MappedVec<AtomicU64>>; SEGMENT_COUNT],
    length: AtomicUsize,
    record_type: PhantomData<R>,
}

impl<R: Pod> SharedVector<R> {
    const RECORD_WORDS: usize = size_of::<R>() / 8;

    /// Copies `records`.
    pub fn new(records: &[R]) -> Self {
        Self::from_words(MappedVec::from_slice(bytemuck::cast_slice(records)))
    }

    /// Takes over the allocation of `words`.
    pub fn from_words(words: MappedVec<u64>) -> Self {
        const { assert!(align_of::<R>() == 8) };
        Self {
            length: (words.len() / Self::RECORD_WORDS).into(),
            initial_words: words.into_atomic(),
            segments: [const { OnceLock::new() }; _],
            record_type: PhantomData,
        }
    }

    /// Returns the number of records.
    #[inline]
    pub fn get_length(&self) -> usize {
        self.length.load(Ordering::Acquire)
    }

    #[inline]
    fn get_words(&self, index: usize) -> &[AtomicU64] {
        let (words, offset) = match index.checked_sub(self.initial_words.len() / Self::RECORD_WORDS) {
            None => (&self.initial_words[..], index),
            Some(appended_index) => {
                let position = appended_index + FIRST_SEGMENT_RECORDS;
                let record_count = 1 << position.ilog2();
                let segment = &self.segments[(position / FIRST_SEGMENT_RECORDS).ilog2() as usize];
                let allocate = || {
                    let mut words = MappedVec::new();
                    words.grow_zeroed(record_count * Self::RECORD_WORDS);
                    words
                };
                (&segment.get_or_init(allocate)[..], position - record_count)
            }
        };
        &words[offset * Self::RECORD_WORDS..][..Self::RECORD_WORDS]
    }

    /// Starts loading `record_count` records from `first_index` on, which may be out of range.
    #[inline]
    pub fn prefetch_records(&self, first_index: usize, record_count: usize) {
        if first_index < self.get_length() {
            prefetch_range(self.get_words(first_index).as_ptr(), record_count * size_of::<R>());
        }
    }

    /// Returns the record at `index` if it exists.
    #[inline]
    pub fn get_record(&self, index: usize) -> Option<R> {
        (index < self.get_length()).then(|| Self::load_record(self.get_words(index)))
    }

    /// Iterates over `record_count` records from `first_index` on, if all are among the initial ones.
    #[inline]
    pub fn iter_initial_records(
        &self,
        first_index: usize,
        record_count: usize,
    ) -> Option<impl Iterator<Item = R>> {
        let range = first_index * Self::RECORD_WORDS..(first_index + record_count) * Self::RECORD_WORDS;
        Some(self.initial_words.get(range)?.chunks_exact(Self::RECORD_WORDS).map(Self::load_record))
    }

    #[inline]
    fn load_record(words: &[AtomicU64]) -> R {
        let mut record = R::zeroed();
        let targets: &mut [u64] = bytemuck::cast_slice_mut(std::slice::from_mut(&mut record));
        targets.iter_mut().zip(words).for_each(|(target, word)| *target = word.load(Ordering::Relaxed));
        record
    }

    /// Writes the record at `index`. Records that this adds before it are zero.
    #[inline]
    pub fn set_record(&self, index: usize, record: &R) {
        let sources: &[u64] = bytemuck::cast_slice(std::slice::from_ref(record));
        for (source, word) in sources.iter().zip(self.get_words(index)) {
            word.store(*source, Ordering::Relaxed);
        }
        if index >= self.get_length() {
            self.length.store(index + 1, Ordering::Release);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn loading_and_growth_move_no_record() {
        let words = MappedVec::from(Vec::from_iter((0..1000).flat_map(|value| [value; 3])));
        let loaded_address = words.as_ptr().addr();
        let vector = SharedVector::<[u64; 3]>::from_words(words);
        let get_address = |index| vector.get_words(index).as_ptr().addr();
        let mut addresses: Vec<_> = (0..1000).map(get_address).collect();
        assert_eq!(addresses[0], loaded_address);
        for index in 1000..100_000 {
            assert_eq!(vector.get_record(index), None);
            vector.set_record(index, &[index as u64; 3]);
            addresses.push(get_address(index));
        }
        for (index, address) in addresses.into_iter().enumerate() {
            assert_eq!((vector.get_record(index), get_address(index)), (Some([index as u64; 3]), address));
        }
    }
}
