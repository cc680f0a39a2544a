//! The process allocator. In a virtual machine a page fault on fresh memory stalls the core until the host has
//! mapped the page, so block-sized buffers are reused instead of being returned to the system.

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

/// `mi_option_purge_delay` in `mimalloc.h`, which the bindings do not name.
const PURGE_DELAY_OPTION: libmimalloc_sys::mi_option_t = 15;
/// The delay that disables purging.
const NEVER: std::ffi::c_long = -1;

/// Keeps freed memory mapped for the life of the process. Call it before starting any thread.
#[allow(unsafe_code, reason = "mimalloc has no safe binding for its options")]
pub fn retain_freed_memory() {
    // SAFETY: the function stores an integer in a static table, and no other thread exists to read it.
    unsafe { libmimalloc_sys::mi_option_set(PURGE_DELAY_OPTION, NEVER) };
}
