//! Remembers the exponentiation that decoding a public key needs, so that a frequent signer pays for it once.
//!
//! An entry is only a hint: the decoder checks the curve equation with it, and computes the power afresh if that
//! fails. A stale, colliding or torn entry therefore costs time and changes no verdict, and no lock is needed.

use std::arch::x86_64::{_MM_HINT_T0, _mm_prefetch};
use std::sync::LazyLock;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;

/// 16 MiB.
const ENTRY_COUNT: usize = 1 << 18;
/// The number of misses that an entry survives after repeated hits.
const MAX_HIT_COUNT: u64 = 3;

/// The process's cache. It is allocated by [`allocate_cache`] or the first large batch.
pub(super) static ROOT_CACHE: LazyLock<RootCache> = LazyLock::new(|| RootCache::new(ENTRY_COUNT));

pub(in crate::ed25519) fn allocate_cache() {
    LazyLock::force(&ROOT_CACHE);
}

/// The limbs of a field element, each within the bound of `field::Reduced`.
pub(super) type Limbs = [u64; 5];

#[derive(Default)]
#[repr(align(64))]
struct Entry {
    tag: AtomicU64,
    /// Hits minus misses. A miss replaces the entry only at 0, so keys that sign once do not evict frequent ones.
    hit_count: AtomicU64,
    power: [AtomicU64; 5],
}

/// A direct-mapped cache. Keys are close to uniform, so their first word is the index and their second the tag.
pub(super) struct RootCache(Box<[Entry]>);

impl RootCache {
    /// `entry_count` is a power of two.
    pub(super) fn new(entry_count: usize) -> Self {
        Self(std::iter::repeat_with(Entry::default).take(entry_count).collect())
    }

    /// Returns the entry and the tag of `key`.
    #[inline]
    fn locate_entry(&self, key: &[u8; 32]) -> (&Entry, u64) {
        let [index, tag, _, _]: [u64; 4] = bytemuck::must_cast(*key);
        (&self.0[index as usize & (self.0.len() - 1)], tag)
    }

    #[target_feature(enable = "sse")]
    #[inline]
    pub(super) fn prefetch_entry(&self, key: &[u8; 32]) {
        _mm_prefetch::<_MM_HINT_T0>(std::ptr::from_ref(self.locate_entry(key).0).cast());
    }

    #[inline]
    pub(super) fn find_power(&self, key: &[u8; 32]) -> Option<Limbs> {
        let (entry, tag) = self.locate_entry(key);
        if entry.tag.load(Relaxed) != tag {
            return None;
        }
        if let hit_count @ ..MAX_HIT_COUNT = entry.hit_count.load(Relaxed) {
            entry.hit_count.store(hit_count + 1, Relaxed);
        }
        Some(entry.power.each_ref().map(|limb| limb.load(Relaxed)))
    }

    /// Offers the power of a key that missed.
    #[inline]
    pub(super) fn offer_power(&self, key: &[u8; 32], power: Limbs) {
        let (entry, tag) = self.locate_entry(key);
        match entry.hit_count.load(Relaxed) {
            0 => {
                entry.power.iter().zip(power).for_each(|(target, limb)| target.store(limb, Relaxed));
                entry.tag.store(tag, Relaxed);
            }
            hit_count => entry.hit_count.store(hit_count - 1, Relaxed),
        }
    }
}
