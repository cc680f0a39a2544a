//! An untyped, zero-initialized allocation that grows by moving page table entries.

use std::alloc::{Layout, alloc_zeroed, dealloc, handle_alloc_error};
use std::ptr::{NonNull, null_mut};

use crate::prefault::{Prefaulter, warn_about_failed_advice};

/// Two cache lines, which the hardware fetches together.
pub(crate) const ALIGNMENT_BYTES: usize = 128;
/// A smaller region is on the heap, so that thousands of small tables need no mapping each. Growing one copies at
/// most half of this size.
const HUGE_PAGE_BYTES: usize = 2 << 20;

pub(crate) struct Region {
    start: NonNull<u8>,
    /// Zero or a power of two.
    byte_count: usize,
    /// The length up to which [`Self::reserve_bytes`] has nothing to do.
    reserved_byte_count: usize,
    prefaulter: Option<Prefaulter>,
}

// SAFETY: a region owns its memory and hands out only a raw pointer.
unsafe impl Send for Region {}
// SAFETY: no method changes a region through a shared reference.
unsafe impl Sync for Region {}

impl Region {
    pub(crate) const EMPTY: Self = Self {
        start: NonNull::without_provenance(std::num::NonZero::new(ALIGNMENT_BYTES).unwrap()),
        byte_count: 0,
        reserved_byte_count: 0,
        prefaulter: None,
    };

    #[inline]
    pub(crate) fn get_start(&self) -> *mut u8 {
        self.start.as_ptr()
    }

    /// Makes at least `byte_count` bytes addressable. The content is kept, and new bytes are zero.
    #[inline]
    pub(crate) fn reserve_bytes(&mut self, byte_count: usize) {
        if byte_count > self.reserved_byte_count {
            self.extend_reservation(byte_count);
        }
    }

    #[cold]
    fn extend_reservation(&mut self, byte_count: usize) {
        assert!(byte_count < 1 << 62, "byte_count is {byte_count}, expected less than 2^62");
        if byte_count.next_power_of_two() < HUGE_PAGE_BYTES {
            return self.grow_region(byte_count.next_power_of_two());
        }
        let end = byte_count.next_multiple_of(HUGE_PAGE_BYTES);
        if end >= self.byte_count {
            self.grow_region((end + HUGE_PAGE_BYTES).next_power_of_two());
        }
        self.reserved_byte_count = end;
        let address = self.get_start().addr() + end;
        self.prefaulter.get_or_insert_with(Prefaulter::new).request_pages(address, HUGE_PAGE_BYTES);
    }

    fn grow_region(&mut self, byte_count: usize) {
        self.prefaulter = None;
        let target = Self::allocate_region(byte_count);
        if self.byte_count < HUGE_PAGE_BYTES {
            // SAFETY: the regions are distinct, and the target is the larger one.
            unsafe { target.start.copy_from_nonoverlapping(self.start, self.byte_count) };
            *self = target;
            return;
        }
        // Both addresses are aligned to huge pages, so the kernel moves one entry per 2 MiB or per 1 GiB.
        let flags = libc::MREMAP_MAYMOVE | libc::MREMAP_FIXED;
        // SAFETY: both mappings are owned here, and `&mut self` excludes references into the source.
        let address = unsafe {
            libc::mremap(self.get_start().cast(), self.byte_count, byte_count, flags, target.get_start())
        };
        if address == libc::MAP_FAILED {
            handle_alloc_error(build_layout(byte_count));
        }
        // The kernel has unmapped the source.
        std::mem::forget(std::mem::replace(self, target));
    }

    /// `byte_count` is a power of two.
    fn allocate_region(byte_count: usize) -> Self {
        let layout = build_layout(byte_count);
        let start = match byte_count < HUGE_PAGE_BYTES {
            // SAFETY: the layout's size is not zero.
            true => unsafe { alloc_zeroed(layout) },
            false => map_huge_pages(byte_count),
        };
        let start = NonNull::new(start).unwrap_or_else(|| handle_alloc_error(layout));
        Self { start, byte_count, reserved_byte_count: byte_count, prefaulter: None }
    }
}

impl Drop for Region {
    fn drop(&mut self) {
        self.prefaulter = None;
        match self.byte_count {
            0 => {}
            // SAFETY: `allocate_region` allocated this address with this layout.
            1..HUGE_PAGE_BYTES => unsafe { dealloc(self.get_start(), build_layout(self.byte_count)) },
            // SAFETY: the region owns exactly this mapping.
            _ => _ = unsafe { libc::munmap(self.get_start().cast(), self.byte_count) },
        }
    }
}

fn build_layout(byte_count: usize) -> Layout {
    Layout::from_size_align(byte_count, ALIGNMENT_BYTES).expect("byte_count is below 2^63")
}

/// Maps `byte_count` bytes at a huge page boundary, or returns null. A page takes memory once it is written.
fn map_huge_pages(byte_count: usize) -> *mut u8 {
    let protection = libc::PROT_READ | libc::PROT_WRITE;
    let flags = libc::MAP_PRIVATE | libc::MAP_ANONYMOUS | libc::MAP_NORESERVE;
    // SAFETY: the kernel chooses an unused range, and the later calls stay inside it. A failure of `munmap` only
    // wastes address space, and a failure of `madvise` only costs speed.
    unsafe {
        let address = libc::mmap(null_mut(), byte_count + HUGE_PAGE_BYTES, protection, flags, -1, 0);
        if address == libc::MAP_FAILED {
            return null_mut();
        }
        let offset = address.addr().next_multiple_of(HUGE_PAGE_BYTES) - address.addr();
        let start = address.byte_add(offset);
        if offset > 0 {
            libc::munmap(address, offset);
        }
        libc::munmap(start.byte_add(byte_count), HUGE_PAGE_BYTES - offset);
        if libc::madvise(start, byte_count, libc::MADV_HUGEPAGE) != 0 {
            warn_about_failed_advice("MADV_HUGEPAGE");
        }
        start.cast()
    }
}
