//! A growable array that moves to huge pages once it is large, because random access to a 20M-record table
//! is dominated by TLB misses otherwise.

use std::io;
use std::ops::{Deref, DerefMut};

use bytemuck::Pod;
use memmap2::{MmapMut, MmapOptions};

const MAX_HEAP_BYTES: usize = 8 << 20;
pub const HUGE_PAGE_BYTES: usize = 2 << 20;

pub enum Column<T> {
    Heap(Vec<T>),
    /// The bytes after the first `length` items are zero.
    Mapped {
        memory: MmapMut,
        length: usize,
    },
}

impl<T> Default for Column<T> {
    fn default() -> Self {
        Self::Heap(Vec::new())
    }
}

impl<T: Pod> Column<T> {
    /// Allocates `length` zeroed items. A large column uses memory only as it is written.
    pub fn allocate_memory(length: usize) -> io::Result<Self> {
        let size_bytes = length * size_of::<T>();
        if size_bytes <= MAX_HEAP_BYTES {
            return Ok(Self::Heap(vec![T::zeroed(); length]));
        }
        let capacity_bytes = (2 * size_bytes).next_multiple_of(HUGE_PAGE_BYTES);
        let memory = MmapOptions::new().len(capacity_bytes).no_reserve_swap().map_anon()?;
        // A kernel without transparent huge pages refuses the advice, which only costs speed.
        #[cfg(target_os = "linux")]
        let _ = memory.advise(memmap2::Advice::HugePage);
        Ok(Self::Mapped { memory, length })
    }

    /// Truncates, or extends with zeroed items.
    pub fn resize(&mut self, new_length: usize) {
        let size_bytes = new_length * size_of::<T>();
        match self {
            Self::Heap(items) if size_bytes <= MAX_HEAP_BYTES => items.resize(new_length, T::zeroed()),
            Self::Mapped { memory, length } if size_bytes <= memory.len() => {
                if new_length < *length {
                    memory[size_bytes..*length * size_of::<T>()].fill(0);
                }
                *length = new_length;
            }
            _ => {
                let mut larger =
                    Self::allocate_memory(new_length).expect("out of memory while growing a table");
                larger[..self.len()].copy_from_slice(self);
                *self = larger;
            }
        }
    }
}

impl<T: Pod> Deref for Column<T> {
    type Target = [T];

    #[inline]
    fn deref(&self) -> &[T] {
        match self {
            Self::Heap(items) => items,
            Self::Mapped { memory, length } => bytemuck::cast_slice(&memory[..length * size_of::<T>()]),
        }
    }
}

impl<T: Pod> DerefMut for Column<T> {
    #[inline]
    fn deref_mut(&mut self) -> &mut [T] {
        match self {
            Self::Heap(items) => items,
            Self::Mapped { memory, length } => {
                bytemuck::cast_slice_mut(&mut memory[..*length * size_of::<T>()])
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn resize_keeps_items_and_zeroes_new_ones() {
        let mut column = Column::<u64>::allocate_memory(2).unwrap();
        column[1] = 7;
        for length in [MAX_HEAP_BYTES / 4, MAX_HEAP_BYTES] {
            column.resize(length);
            assert!(matches!(column, Column::Mapped { .. }));
            column[length - 1] = 9;
            column.resize(2);
            column.resize(length);
            assert_eq!((column[1], column[length - 1]), (7, 0));
        }
    }
}
