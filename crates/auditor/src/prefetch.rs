//! Cache prefetch hints. They have no effect on results, and none at all on other architectures than x86-64.

use bytemuck::Pod;

/// This many scattered items of a large table are prefetched together, so that their page table walks overlap.
pub const PREFETCH_LENGTH: usize = 128;

/// Starts to load the first and the last cache line of `items[index]`, if that exists.
#[inline]
pub fn prefetch_item<T: Pod>(items: &[T], index: usize) {
    if let Some(item) = items.get(index) {
        let bytes = bytemuck::bytes_of(item);
        prefetch_value(&bytes[0]);
        // Large tables are page-aligned, so an item of up to 32 bytes lies within one line.
        if bytes.len() > 32 {
            prefetch_value(&bytes[bytes.len() - 1]);
        }
    }
}

/// Starts to load up to 16 cache lines of `items`.
#[inline]
pub fn prefetch_slice<T>(items: &[T]) {
    items.iter().step_by((64 / size_of::<T>()).max(1)).take(16).for_each(prefetch_value);
}

/// Starts to load every cache line of the value.
#[inline]
pub fn prefetch_struct<T>(value: &T) {
    prefetch_addresses(std::ptr::from_ref(value), 1);
}

/// Starts to load every cache line of `items`.
#[inline]
pub fn prefetch_all<T>(items: &[T]) {
    if !items.is_empty() {
        prefetch_addresses(items.as_ptr(), items.len());
    }
}

/// Starts to load every cache line of `_count` values from `_start`, which need not be valid.
#[inline]
pub fn prefetch_addresses<T>(_start: *const T, _count: usize) {
    #[cfg(target_arch = "x86_64")]
    if let Some(sse) = pulp::core_arch::x86::Sse::try_new() {
        for offset in (0.._count * size_of::<T>()).step_by(64).chain([_count * size_of::<T>() - 1]) {
            sse._mm_prefetch::<{ std::arch::x86_64::_MM_HINT_T0 }>(_start.cast::<i8>().wrapping_add(offset));
        }
    }
}

/// Starts to load the cache line in which the value begins.
#[inline]
pub fn prefetch_value<T>(_value: &T) {
    #[cfg(target_arch = "x86_64")]
    safe_arch::prefetch_t0(_value);
}
