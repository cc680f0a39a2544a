//! Maps the memory that a load will need, while the node starts.

use rayon::prelude::*;

/// A smaller heap implies a demo, whose blocks are too small to use the verifiers' key caches.
const MIN_KEY_CACHE_HEAP_BYTES: usize = 20 << 20;

/// Calls `start_executors`, and meanwhile prefaults the heap and the key caches for a state of `account_count` accounts.
pub fn run_with_prefault<T>(
    account_count: usize,
    core_count: usize,
    start_executors: impl FnOnce() -> T,
) -> T {
    let heap_bytes = estimate_heap_bytes(account_count, core_count);
    std::thread::scope(|scope| {
        let heap = scope.spawn(|| touch_heap(heap_bytes));
        if heap_bytes >= MIN_KEY_CACHE_HEAP_BYTES {
            scope.spawn(mesa_crypto::prefault_key_cache);
            scope.spawn(mesa_auditor::prefault_key_cache);
        }
        let executors = start_executors();
        // The memory is freed only now, so that the executors' tables do not take it.
        drop(heap.join());
        executors
    })
}

/// Returns the size of the prefaulted heap: 0.7 GiB for 1M accounts on 8 cores, and 2.1 GiB for 20M or more
/// (`journal/heap-prefault.md`).
fn estimate_heap_bytes(account_count: usize, core_count: usize) -> usize {
    // A load fills its buffers whatever the state's size. Few cores or a demo's few accounts imply a small load.
    let buffer_bytes = (core_count.min(8) * (80 << 20)).min(account_count * 768);
    buffer_bytes + account_count.min(20_000_000) * 80
}

/// Allocates and touches `byte_count` bytes. Once they are freed, a rising load finds mapped memory instead of
/// page faults.
fn touch_heap(byte_count: usize) -> Vec<Vec<u8>> {
    // mimalloc fits only one 16 MiB allocation into each 32 MiB of its arena, which would leave half unmapped.
    const CHUNK_BYTES: usize = 1 << 20;
    std::hint::black_box(
        (0..byte_count / CHUNK_BYTES).into_par_iter().map(|_| vec![1; CHUNK_BYTES]).collect(),
    )
}
