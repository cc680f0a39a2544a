# The primary's CPU time per transaction

**Problem.** At 250,000 tx/s the 40 machines were short of CPU, and the `executor` threads took 1.45 us per transaction: BLAKE3 0.37,
`update_levels` 0.35, `compute_delta` 0.13, the undo copy 0.12 and the order books about 0.15.

**Result.** Decoding and executing a reference block of 8,000 takes 1.30 us of CPU per transaction instead of 1.52, and execution
420 ns of wall time instead of 550. [scheduler.md](scheduler.md) has the full table and the method.

## Each change

In ns per transaction, on blocks of 8,000. "Profile" figures are `perf` samples of both builds in one process; two runs of one build differ by up to 8%.

| Change | Before | After | Kept |
| --- | --- | --- | --- |
| Merkle levels as plain memory split among the threads, parts of 512 leaves, and a branch-free `dedup` (`update_levels`, uniform, profile) | 396-402 | 192-235 | Yes |
| Batches of 16 nodes instead of 32 (the same) | 235 | 209 | Yes |
| `prefetchw` of the decoder's output (decoding and planning, uniform) | 513-529 | 403-435 | Yes |
| `prefetchw` instead of a read prefetch of records (CPU of parallel execution, uniform) | 1,555-1,595 | 1,460-1,483 | Yes |
| Writing only a wallet's nonce, with `prefetchw` of the receipt buffer (run step, parallel, reference) | 336-369 | 326-360 | Yes, although near the noise |
| A linked list per price instead of one B-tree entry per order (run step, market operations only) | 2,084-2,126 | 1,277-1,301 | Yes |
| Hashing nodes in place, without the copy (all execution, uniform, profile) | 1,239 | 1,418 | No |
| Parts of 2,048 leaves instead of 512 (`update_levels`, profile) | 235 | 271 | No |
| Our own BLAKE3 kernel, one group of 16 lanes (hashing and `update_levels`, one thread, profile) | 604 | 607 | No |
| The same with two interleaved groups | 604 | 561 | No |
| The same with prefetches spread between its rounds | 604 | 489 | No: see below |
| `prefetchw` of parent nodes (hash step) | 237-243 | 239-245 | No |
| Prefetching a task's records one group of 16 entries earlier (run step, parallel) | 221-230 | 212-229 | No |

Not timed alone: computing the delta in the part that hashes it, saving the treasury's account with the write set instead of sorting it in afterwards,
and padding a short batch to a power of two. The row on linked lists compares with the build before all these changes, which the earlier rows did not speed up on that workload.
The losers are in `experiments/ledger-variants.patch`.

The best kernel saved 115 ns on one thread, but nothing measurable on four (CPU 1,460-1,483 without it and 1,479-1,529 with it). It only fills
latency, which a busy hyperthread probably fills too, and it would be a second AVX-512 BLAKE3 to maintain.

## Wrong guesses

- We took `update_levels` to be TLB misses. About 25% of its samples were on prefetches; 45% were on copying siblings as 16 atomic words, and 15% on the branches of `Vec::dedup`.
- We expected that dropping the copy would be best. It was slower, most likely because the `blake3` crate prefetches the 128 bytes after each input, which in a sparse update are never used.
- `check_rejection` and the decoder looked like misses of loads. In both, the hottest instruction was a 16-byte load of a value that narrower stores had just
  put on the stack. Such a load waits until all earlier stores have left the store queue, and those were missing the cache.

## Small blocks

Hashing a block of 800 on four threads takes it from 1.32-1.39 ms to 0.89-0.91, and its CPU time from 1.75-1.86 ms to 2.14-2.42. At 200 entries it saves 0.15 ms for 0.46 ms of CPU.
Each wake-up costs about 0.2 ms of CPU in these VMs, and on real machines every join waits for the thread that lost the most time to the host. There the auditor took 1.8 ms for
a block of 800, so the result would probably come no sooner. The thresholds therefore stay at 4,096 records and 2,048 receipts; commit 2c76f58 has the lower ones.

Not tried: hashing the upper levels of all books in shared lanes (an estimated 70 us per block), and logging prior values during execution, which would save
one pass over the tables but make the undo depend on the scheduler ([guard.md](guard.md)).
