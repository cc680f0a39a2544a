//! Cache prefetch hints.

/// Starts loading the cache line of `address`, which may be out of range.
#[inline]
#[allow(clippy::not_unsafe_ptr_arg_deref, reason = "a prefetch does not dereference its address")]
pub fn prefetch_line(_address: *const i8) {
    #[cfg(target_arch = "x86_64")]
    // SAFETY: a prefetch is a hint; it does not fault or change memory, whatever the address.
    unsafe {
        std::arch::x86_64::_mm_prefetch(_address, std::arch::x86_64::_MM_HINT_T0);
    }
}

/// Starts loading each cache line of the `byte_count` bytes from `start`, which may be out of range.
#[inline]
pub fn prefetch_range<T>(start: *const T, byte_count: usize) {
    let (start, padding) = (start.cast::<i8>(), start.addr() % 64);
    (0..padding + byte_count).step_by(64).for_each(|offset| prefetch_line(start.wrapping_add(offset)));
}
