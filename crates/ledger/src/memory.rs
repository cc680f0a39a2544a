//! Memory that threads share, and prefetching. This module holds all of the crate's `unsafe` code.
#![allow(unsafe_code, reason = "prefetch has no safe interface")]

use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;

use bytemuck::Pod;
use mesa_memory::{MappedVec, prefetch_line};

/// A buffer that threads can write through a shared reference.
///
/// Accesses are relaxed atomics, which compile to plain loads and stores. Ordering comes from the scheduler.
/// A scheduler bug therefore yields a wrong value, which the auditor detects, and never undefined behavior.
pub(crate) struct SharedBuffer {
    words: MappedVec<AtomicU64>,
}

impl SharedBuffer {
    pub(crate) fn new(words: MappedVec<u64>) -> Self {
        Self { words: words.into_atomic() }
    }

    /// Makes `byte_count` bytes addressable. New bytes are zero.
    pub(crate) fn reserve_bytes(&mut self, byte_count: usize) {
        self.words.grow_zeroed(byte_count.div_ceil(8));
    }

    #[inline]
    fn get_words<R>(&self, word_offset: usize) -> &[AtomicU64] {
        const { assert!(size_of::<R>().is_multiple_of(8)) };
        &self.words[word_offset..][..size_of::<R>() / 8]
    }

    /// Reads element `index` of the buffer viewed as an array of `R`.
    #[inline]
    pub(crate) fn read<R: Pod>(&self, index: usize) -> R {
        self.read_at(index * (size_of::<R>() / 8))
    }

    #[inline]
    pub(crate) fn read_at<R: Pod>(&self, word_offset: usize) -> R {
        let mut value = R::zeroed();
        let targets = bytemuck::bytes_of_mut(&mut value).as_chunks_mut().0;
        for (target, word) in targets.iter_mut().zip(self.get_words::<R>(word_offset)) {
            *target = word.load(Relaxed).to_ne_bytes();
        }
        value
    }

    /// Writes element `index` of the buffer viewed as an array of `R`.
    #[inline]
    pub(crate) fn write<R: Pod>(&self, index: usize, value: &R) {
        self.write_at(index * (size_of::<R>() / 8), value);
    }

    #[inline]
    pub(crate) fn write_at<R: Pod>(&self, word_offset: usize, value: &R) {
        let sources = bytemuck::bytes_of(value).as_chunks().0;
        for (source, word) in sources.iter().zip(self.get_words::<R>(word_offset)) {
            word.store(u64::from_ne_bytes(*source), Relaxed);
        }
    }

    /// Converts the buffer to an array of `R` in place.
    pub(crate) fn into_elements<R: Pod>(self) -> MappedVec<R> {
        self.words.into_elements()
    }

    /// Returns the address of element `index`, which may be out of range.
    #[inline]
    pub(crate) fn get_address<R>(&self, index: usize) -> *const R {
        self.words.as_ptr().cast::<R>().wrapping_add(index)
    }
}

/// Starts loading as many bytes as `value` has, 8 KiB after it. A sequential scan of memory that another core
/// wrote needs this, because the hardware prefetcher stops at each page boundary.
#[inline]
pub fn prefetch_following_bytes<T: ?Sized>(value: &T) {
    let start = std::ptr::from_ref(value).cast::<i8>().wrapping_add(8192);
    (0..size_of_val(value)).step_by(64).for_each(|offset| prefetch_line(start.wrapping_add(offset)));
}

/// Starts loading `value` into the cache.
#[inline]
pub fn prefetch_bytes<T>(value: &T) {
    let start = std::ptr::from_ref(value).cast::<i8>();
    prefetch_aligned(value);
    prefetch_line(start.wrapping_add(size_of::<T>() - 1));
}

/// Starts loading a value that starts at a cache line. `address` may be out of range.
#[inline]
pub(crate) fn prefetch_aligned<T>(address: *const T) {
    (0..size_of::<T>())
        .step_by(64)
        .for_each(|offset| prefetch_line(address.cast::<i8>().wrapping_add(offset)));
}

/// Starts acquiring `byte_count` bytes from `start` for writing. `start` may be out of range.
///
/// A store that misses the cache delays every later load that the CPU cannot forward from the store queue, and
/// copying a record makes several such loads.
#[inline]
pub fn prefetch_for_write<T>(_start: *const T, _byte_count: usize) {
    #[cfg(target_arch = "x86_64")]
    for offset in (0.._byte_count).step_by(64) {
        let address = _start.addr().wrapping_add(offset);
        // SAFETY: a prefetch does not fault or change memory. The intrinsic emits this instruction only with an unstable
        // target feature.
        unsafe {
            std::arch::asm!("prefetchw [{}]", in(reg) address, options(nomem, nostack, preserves_flags))
        };
    }
}
