//! [`MappedVec`], the storage of every table that grows with the state (`journal/table-growth.md`), the packed form of
//! its records, and the [`BaseTables`] that a node's components share.
#![allow(unsafe_code, reason = "mremap and prefetch have no safe interface")]

mod base;
mod packed;
mod prefault;
mod prefetch;
mod region;
mod shared_vector;

use std::marker::PhantomData;
use std::ops::{Deref, DerefMut};
use std::sync::atomic::AtomicU64;

use bytemuck::{Pod, Zeroable};

pub use crate::base::{BaseTables, HeightLimit, PackedTables, SharedTable};
pub use crate::packed::{PackedRecords, Record, WideRecords};
pub use crate::prefetch::{prefetch_line, prefetch_range};
use crate::region::{ALIGNMENT_BYTES, Region};
pub use crate::shared_vector::SharedVector;

/// A vector on huge pages whose growth takes microseconds at any length. It starts at a multiple of 128 bytes.
pub struct MappedVec<T> {
    /// The first `length` elements are initialized, and every later byte is zero.
    region: Region,
    length: usize,
    element_type: PhantomData<T>,
}

impl<T> MappedVec<T> {
    /// Builds an empty vector without allocating.
    pub const fn new() -> Self {
        const { assert!(align_of::<T>() <= ALIGNMENT_BYTES) };
        Self { region: Region::EMPTY, length: 0, element_type: PhantomData }
    }

    #[inline]
    fn get_start(&self) -> *mut T {
        self.region.get_start().cast()
    }

    #[inline]
    fn reserve_elements(&mut self, length: usize) {
        self.region.reserve_bytes(length.saturating_mul(size_of::<T>()));
    }

    /// Appends `element`.
    #[inline]
    pub fn push(&mut self, element: T) {
        self.reserve_elements(self.length + 1);
        // SAFETY: the index is inside the region and holds no element.
        unsafe { self.get_start().add(self.length).write(element) };
        self.length += 1;
    }

    /// Drops the elements from `length` on. Their memory stays allocated.
    pub fn truncate(&mut self, length: usize) {
        while self.length > length {
            self.length -= 1;
            // SAFETY: the element is initialized, and is outside the vector before its destructor runs.
            unsafe {
                let address = self.get_start().add(self.length);
                let element = address.read();
                address.write_bytes(0, 1);
                drop(element);
            }
        }
    }
}

impl MappedVec<u64> {
    /// Converts the elements in place, so that threads can share them.
    pub fn into_atomic(mut self) -> MappedVec<AtomicU64> {
        let region = std::mem::replace(&mut self.region, Region::EMPTY);
        MappedVec { region, length: std::mem::take(&mut self.length), element_type: PhantomData }
    }
}

impl MappedVec<AtomicU64> {
    /// Converts the words to elements of type `T` in place.
    pub fn into_elements<T: Pod>(mut self) -> MappedVec<T> {
        const { assert!(align_of::<T>() <= ALIGNMENT_BYTES) };
        let byte_count = std::mem::take(&mut self.length) * size_of::<u64>();
        assert!(byte_count.is_multiple_of(size_of::<T>()), "{byte_count} bytes end inside an element");
        let region = std::mem::replace(&mut self.region, Region::EMPTY);
        MappedVec { region, length: byte_count / size_of::<T>(), element_type: PhantomData }
    }
}

impl<T: Zeroable> MappedVec<T> {
    /// Appends zeroed elements until there are at least `length`. A large vector takes no memory for them until they are written.
    #[inline]
    pub fn grow_zeroed(&mut self, length: usize) {
        self.reserve_elements(length);
        self.length = self.length.max(length);
    }
}

impl<T: Zeroable + Copy> MappedVec<T> {
    /// Copies `elements`.
    pub fn from_slice(elements: &[T]) -> Self {
        let mut vector = Self::new();
        vector.extend_from_slice(elements);
        vector
    }

    /// Appends copies of `elements`.
    pub fn extend_from_slice(&mut self, elements: &[T]) {
        let start = self.length;
        self.grow_zeroed(start + elements.len());
        self[start..].copy_from_slice(elements);
    }
}

impl<T: Zeroable + Copy> From<Vec<T>> for MappedVec<T> {
    fn from(elements: Vec<T>) -> Self {
        Self::from_slice(&elements)
    }
}

impl<T> Default for MappedVec<T> {
    fn default() -> Self {
        Self::new()
    }
}

impl<T> Deref for MappedVec<T> {
    type Target = [T];

    #[inline]
    fn deref(&self) -> &[T] {
        // SAFETY: the start is aligned and not null, and `length` elements are initialized.
        unsafe { std::slice::from_raw_parts(self.get_start(), self.length) }
    }
}

impl<T> DerefMut for MappedVec<T> {
    #[inline]
    fn deref_mut(&mut self) -> &mut [T] {
        // SAFETY: as in `deref`, and `&mut self` makes the access exclusive.
        unsafe { std::slice::from_raw_parts_mut(self.get_start(), self.length) }
    }
}

impl<T> Drop for MappedVec<T> {
    fn drop(&mut self) {
        // SAFETY: the elements are initialized and never used again.
        unsafe { std::ptr::drop_in_place::<[T]>(&mut **self) };
    }
}

#[cfg(test)]
mod tests {
    use std::rc::Rc;
    use std::time::{Duration, Instant};

    use super::*;

    #[test]
    fn elements_survive_growth_on_the_heap_and_between_mappings() {
        let mut vector = MappedVec::new();
        for value in 0..3_000_000u64 {
            vector.push(value);
            assert!(vector.as_ptr().addr().is_multiple_of(ALIGNMENT_BYTES));
        }
        assert!(vector.iter().copied().eq(0..3_000_000));
    }

    #[test]
    fn elements_are_zero_when_the_vector_grows_after_a_truncation() {
        for length in [10, 1 << 20] {
            let mut vector = MappedVec::from(vec![7u32; length]);
            vector.truncate(3);
            vector.grow_zeroed(5 * length);
            vector.grow_zeroed(1);
            assert_eq!((vector.len(), &vector[..3]), (5 * length, &[7; 3][..]));
            assert!(vector[3..].iter().all(|value| *value == 0));
        }
    }

    #[test]
    fn each_element_is_dropped_once() {
        let (element, mut vector) = (Rc::new(()), MappedVec::new());
        (0..600_000).for_each(|_| vector.push(element.clone()));
        vector.truncate(100);
        assert_eq!(Rc::strong_count(&element), 101);
        drop(vector);
        assert_eq!(Rc::strong_count(&element), 1);
    }

    /// Counts the resident pages among `byte_count` bytes from `offset`, which may be past the vector's length.
    fn count_resident_pages(vector: &mut MappedVec<u8>, offset: usize, byte_count: usize) -> usize {
        // SAFETY: `sysconf` has no precondition, `mincore` fails on an unmapped range, and `residency` has a byte
        // for each page of the range.
        unsafe {
            let mut residency = vec![0u8; byte_count / libc::sysconf(libc::_SC_PAGESIZE) as usize];
            let address = vector.get_start().wrapping_add(offset).cast();
            assert_eq!(libc::mincore(address, byte_count, residency.as_mut_ptr()), 0);
            residency.iter().filter(|flags| *flags & 1 == 1).count()
        }
    }

    #[test]
    fn growth_makes_only_the_huge_page_after_the_end_resident() {
        const MIB: usize = 1 << 20;
        let mut vector = MappedVec::<u8>::new();
        vector.grow_zeroed(64 * MIB);
        vector[0] = 1;
        vector.grow_zeroed(256 * MIB);
        assert_eq!((vector[0], count_resident_pages(&mut vector, 2 * MIB, 62 * MIB)), (1, 0));
        let deadline = Instant::now() + Duration::from_secs(60);
        while count_resident_pages(&mut vector, 256 * MIB, 2 * MIB) == 0 {
            assert!(Instant::now() < deadline, "the page after the end is not resident");
            std::thread::sleep(Duration::from_millis(1));
        }
    }
}
