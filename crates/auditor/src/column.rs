//! An array that grows in place. Once it outgrows a small allocation, it reserves address space for its maximum
//! length, which uses memory only as it is written.

use std::io;
use std::ops::{Deref, DerefMut};

use bytemuck::Pod;
use memmap2::{MmapMut, MmapOptions};

/// The most bytes that growth up to the maximum length ever copies.
const MAX_HEAP_BYTES: usize = 256 << 10;
/// Random access to a large table is dominated by TLB misses without huge pages. A small one would waste them.
const MAX_SMALL_PAGE_BYTES: usize = 8 << 20;
pub const HUGE_PAGE_BYTES: usize = 2 << 20;

/// Maps zeroed pages that use no memory until they are written.
pub fn map_address_space(size_bytes: usize) -> io::Result<MmapMut> {
    MmapOptions::new().len(size_bytes).no_reserve_swap().map_anon().map_err(|error| {
        let message = format!(
            "cannot reserve {size_bytes} bytes of address space, which needs vm.overcommit_memory 0 or 1, \
             no `ulimit -v` (LimitAS) and no `ulimit -d` (LimitDATA): {error}"
        );
        io::Error::new(error.kind(), message)
    })
}

pub struct Column<T> {
    /// The items until they are mapped.
    heap_items: Vec<T>,
    /// The bytes after the first `length` items are zero.
    memory: Option<MmapMut>,
    length: usize,
    max_length: usize,
}

impl<T: Pod> Column<T> {
    /// Returns an empty column that grows in place up to `max_length` items, and by copying beyond.
    pub fn new(max_length: usize) -> Self {
        Self { heap_items: Vec::new(), memory: None, length: 0, max_length }
    }

    /// Returns zeroed items for random access, which get huge pages as soon as they fill half of one.
    pub fn create_zeroed(length: usize) -> Self {
        let (mut column, size_bytes) = (Self::new(length), length * size_of::<T>());
        column.resize(length);
        #[cfg(target_os = "linux")]
        if let Some(memory) = column.memory.as_ref().filter(|_| 2 * size_bytes >= HUGE_PAGE_BYTES) {
            let _ = memory.advise(memmap2::Advice::HugePage);
        }
        column
    }

    /// Truncates, or extends with zeroed items.
    #[inline]
    pub fn try_resize(&mut self, new_length: usize) -> io::Result<()> {
        let size_bytes = new_length * size_of::<T>();
        match &mut self.memory {
            None if size_bytes <= MAX_HEAP_BYTES => self.heap_items.resize(new_length, T::zeroed()),
            Some(memory) if new_length < self.length => {
                memory[size_bytes..self.length * size_of::<T>()].fill(0)
            }
            Some(memory) if size_bytes <= memory.len() => {}
            _ => self.reserve_address_space(size_bytes)?,
        }
        self.length = new_length;
        Ok(())
    }

    /// Like `try_resize`, but aborts like any other failed allocation.
    #[inline]
    pub fn resize(&mut self, new_length: usize) {
        self.try_resize(new_length).expect("cannot reserve address space for a table");
    }

    #[cold]
    fn reserve_address_space(&mut self, size_bytes: usize) -> io::Result<()> {
        let reserved_bytes =
            (self.max_length * size_of::<T>()).max(2 * size_bytes).next_multiple_of(HUGE_PAGE_BYTES);
        let mut memory = map_address_space(reserved_bytes)?;
        // A kernel without transparent huge pages refuses the advice, which only costs speed.
        #[cfg(target_os = "linux")]
        {
            let offset =
                if size_bytes > MAX_SMALL_PAGE_BYTES { 0 } else { MAX_SMALL_PAGE_BYTES.min(reserved_bytes) };
            let _ = memory.advise_range(memmap2::Advice::HugePage, offset, reserved_bytes - offset);
        }
        let bytes: &[u8] = bytemuck::cast_slice(self);
        memory[..bytes.len()].copy_from_slice(bytes);
        (self.heap_items, self.memory) = (Vec::new(), Some(memory));
        Ok(())
    }
}

impl<T: Pod> Deref for Column<T> {
    type Target = [T];

    #[inline]
    fn deref(&self) -> &[T] {
        match &self.memory {
            None => &self.heap_items,
            Some(memory) => bytemuck::cast_slice(&memory[..self.length.wrapping_mul(size_of::<T>())]),
        }
    }
}

impl<T: Pod> DerefMut for Column<T> {
    #[inline]
    fn deref_mut(&mut self) -> &mut [T] {
        match &mut self.memory {
            None => &mut self.heap_items,
            Some(memory) => bytemuck::cast_slice_mut(&mut memory[..self.length.wrapping_mul(size_of::<T>())]),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn resize_keeps_items_and_zeroes_new_ones() {
        let mut column = Column::<u64>::new(1 << 20);
        column.resize(2);
        column[1] = 7;
        for length in [100, 1 << 18, 1 << 23] {
            column.resize(length);
            column[length - 1] = 9;
            column.resize(2);
            column.resize(length);
            assert_eq!((column[1], column[length - 1]), (7, 0));
        }
    }

    #[test]
    fn growth_to_the_maximum_length_keeps_the_address() {
        let mut column = Column::<[u8; 32]>::new(1 << 31);
        column.resize(MAX_HEAP_BYTES / 32 + 1);
        let address = column.as_ptr();
        for length in [20_000_000, 45_000_000, 1 << 31] {
            column.resize(length);
            column[length - 1] = [1; 32];
            assert_eq!(column.as_ptr(), address, "length {length}");
        }
    }
}
