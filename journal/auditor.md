# The auditor's design

The auditor gates every vote, so it is on the latency path, but it is only useful if it is simple enough to be
right. It was written from `docs/specification.md` without opening the `types`, `ledger`, `executor`, `guard` or `crypto`
sources. The only shared file is the list of Ed25519 edge cases.

Invariants 7 to 10, which replaced the check of [invariant 5](#invariant-5) below, and growth without copies are in [auditor-invariants.md](auditor-invariants.md).
The verifier that replaced the library's batches is in [auditor-signatures.md](auditor-signatures.md).

The figures before [Speed on the reference mix](#speed-on-the-reference-mix) describe version 0.1.0. They are from
that version's `RAYON_NUM_THREADS=8 cargo run --release -p mesa-auditor --example benchmark_auditor`: 3M wallets, 21M
accounts, uniformly random transfers (the worst case for Merkle paths), medians of 41 blocks. The machine was a 32-core
AMD EPYC Zen 5 VM **shared with builds and other benchmarks** (load average 16 to 59), so repeats differ by up to 2x.

## One write log for undo, hashing and invariants

Programs can write only through `LoggedTable`, which logs the old value. At the end of a block the log is sorted into one
list of first-overwritten values per table. That list is the undo record, the dirty set of the Merkle trees and the input
of the invariant checks, so a program cannot change a record without all three seeing it. A rollback restores records and
rehashes their paths; no tree nodes are saved. Order and hold indexes are derived from records by the table, not by programs.

## Where the time goes

Temporary timers around each step, ns per transaction. Blocks of 100 run on one thread; in the larger ones the last
four columns run concurrently.

| Block | Programs | Sort the log | Account tree | Wallet tree | Invariants | Receipts hash |
| --- | --- | --- | --- | --- | --- | --- |
| 100 transfers | 219 | 97 | 1,335 | 700 | 193 | 362 |
| 1,000 transfers | 277 | 169 | 1,103 | 534 | 529 | 310 |
| 8,000 transfers | 225 | 212 | 865 | 403 | 701 | 299 |
| 8,000, 8% replacing ten quotes | 851 | 275 | 781 | 361 | 695 | 405 |

Programs run transfers at over 4M tx/s, but hashing costs seven times as much, and the account tree (three leaves per
transfer) is the critical path. A replacement of ten quotes costs about 8 us: 20 order operations, each updating three B-trees.
The invariants cost three times as much on another thread, probably because the records are in the executing core's cache.

## Which threads hash

Three alternating runs of each, ms per `execute`. "Beside" means that `check_block` keeps the global pool busy.

| Option | 1,000 transfers | 8,000 transfers | 1,000 beside | 8,000 beside |
| --- | --- | --- | --- | --- |
| Calling thread only | 2.8, 2.6, 2.5 | 24.9, 21.6, 19.1 | 2.7, 2.6, 2.6 | 20.1, 18.8, 27.5 |
| Accounts on the caller, three tasks on the global pool | 1.9, 1.5, 1.6 | 12.2, 9.3, 9.8 | 2.8, 2.5, 1.9 | 13.7, 9.1, 9.8 |
| **The same on a pool of three** | 1.9, 1.4, 1.4 | 10.6, 8.1, 8.7 | 1.6, 1.5, 2.0 | 10.7, 10.1, 14.6 |
| Invariants and receipts on the caller, both trees on that pool | 1.7, 1.4, 1.5 | 13.5, 7.8, 14.4 | 2.0, 1.4, 1.7 | 15.1, 11.4, 16.8 |

One thread cannot keep up with 8,000 transactions per 20 ms. The global pool loses its gain on small blocks when signature
batches occupy it; on large blocks the difference is within the noise. The guess that keeping the invariants on the warm core
would win was wrong, or too small to see: the account tree then runs on a cold one. Not tried: splitting the account tree by
subtree, which would shorten the critical path but save no CPU.

## Loading a snapshot

The first version took 2.9 to 3.4 s, although the streaming scan of the same 912 MB takes 0.45 s on one thread. `perf` showed
the kernel zeroing fresh pages on the reading thread. Touching each 64 MB on the pool before reading into it took 0.3 to 1.2 s in
six runs, against 0.9 to 3.5 s in six alternating runs without. Resident memory is 1.27 GB.

## Signatures

A block is split into at most one batch per thread, of at least 192 signatures, and into more only above 2,048 per batch. A
batch has a fixed cost of about 120 us (measured separately: 7.8 us per signature at 64, 4.7 at 1,024), so smaller
batches buy latency with CPU. The bounds follow from those costs and were not tuned further.

| Block | `check_block`, ms (two runs) |
| --- | --- |
| 1,000 | 2.8, 2.9 |
| 8,000 | 9.6, 9.8 |
| 8,000, one invalid per batch | 21.3, 20.7 |
| 8,000, all invalid | 47.7, 47.0 |

A failed batch is retried in groups of 32 and then singly. Bisection was not built: with all signatures invalid it repeats the
batch at each of ten levels, while two retries bound a lying leader's damage at five times an honest block. Entries that static
costs alone put beyond the block's cost limit are neither decoded nor verified. Event costs are unknown at this stage, so some
entries that execution later rejects are still verified.

## Invariant 5

Requiring only that a debited account's owner signed something in the block would pass any theft from an active wallet. The
check instead bounds each account's net loss by the amounts that its owner signed for, and replays key changes itself.
Checking every write, instead of the block's net effect, would also catch a debit offset by a credit, but would have to trust
the programs to say which transaction made each write.

Review found that the check accepted a trade key at any fee, so a bug that dropped the admission rule would have let a trade key
drain the fee account unnoticed. It now requires `min_fee`.

## Speed on the reference mix

At 150,000 tx/s the auditor was the validator's largest cost, and `execute_block` its serial bottleneck. The benchmark now draws
the reference mix (Zipf payers and payees scattered over 3M wallets, 8% ten-quote replacements on 12 markets), uses mimalloc
and reports CPU time: `benchmark_auditor execute` and `benchmark_auditor check`. The machine is the same shared VM, at a load average
of 20 to 56. One binary took 1.1 to 1.9 us per transaction within a minute, so only rows measured together are comparable.

Three alternating runs, medians of 101 blocks, `RAYON_NUM_THREADS=8`:

| Call | Block | Before, ms | After, ms | Before, CPU us/tx | After, CPU us/tx |
| --- | --- | --- | --- | --- | --- |
| `execute_block` | 800 | 2.1, 2.0, 3.1 | 1.7, 1.7, 1.6 | 4.59, 4.74, 4.23 | 2.23, 2.22, 2.04 |
| `execute_block` | 8,000 | 23.3, 12.8, 28.4 | 8.9, 8.8, 7.8 | 3.27, 2.79, 3.38 | 1.55, 1.59, 1.52 |
| Decoding and ids | 8,000 | 2.5, 2.1, 2.9 | 1.5, 1.5, 1.6 | 0.31, 0.27, 0.36 | 0.20, 0.19, 0.21 |

Temporary timers with every step on one thread, ns per transaction in blocks of 8,000:

| Machine | Programs | Sort the log | Invariants | Receipts | Account tree | Wallet tree | Other trees | Sum |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Quietest run (before the last change to the log) | 374 | 69 | 161 | 98 | 225 | 107 | 30 | 1,064 |
| Busy | 477 | 105 | 250 | 135 | 277 | 144 | 38 | 1,426 |

The targets were 1 us of CPU and 2M tx/s. The programs alone reach 2.1M to 2.7M tx/s, but the whole call only about 1M on the busy machine.
The cost is mostly cache and TLB misses: a block's entries, logs and receipts take about 5 MB, the L2 cache has 1 MB, and the L3 is shared.

### Execution, option by option

The first four rows are cumulative builds that ran at the same time, once; their figure is CPU ns per transaction of the whole call, and
noise is about 400. The others are one step's timer, from builds that ran at the same time.

| Option | Before | After | Kept |
| --- | --- | --- | --- |
| Merkle nodes hashed in place, with prefetches two batches ahead | 3,914 | 3,428 | Yes |
| A heap per side, a small map per seat and a bit tree of vacancies, for three B-trees per market | 3,428 | 2,966 | Yes |
| Radix sorts of the logs and of the invariants' lists | 2,966 | 3,076 (noise) | Yes; the sort's timer is 69 to 142, against 275 in the first table |
| Receipts hashed in 16 lanes | 3,076 | 2,552 | Yes |
| One prefetch per entry, 12 entries ahead (programs) | | 811 | No |
| Prefetches of 32 entries in one loop, and no log entry for a repeated write (programs) | 811 | 641 | Yes |
| Invariants on compact lists from one pass over the entries | 921 | 293 | Yes |
| An 8-ary heap for the binary one (programs) | 382, 383 | 361 to 382 | Yes; `remove` fell from 2.9% to 1.6% of the samples |
| That, events written with one capacity check, and prefetched quotes (programs) | 549 to 599 | 505 to 507 | Yes |
| Logging before the change, without a local copy (programs) | 505 to 507 | 464 to 512 | Yes |

Wrong guesses:

- That a prefetch is free. Three quarters of the block loop's samples were on its prefetch instructions, presumably waiting for page table walks.
  Issued back to back, they overlap.
- That the invariants were slow because they ran on another core. They took 900 ns on the executing core too, because they followed sorted indexes
  back into entries and records that had left the L2 cache.

`blake3` has no call for many inputs whose length is not a multiple of 64, so `message_hash.rs` has its own compression function: scalar code that the compiler
vectorizes under `pulp`'s run-time dispatch. A test compares it with the library at every length up to 1,099.

Blocks below about 1,200 transactions now stay on the calling thread, and larger ones wake two threads instead of three. The invariants run on the caller,
so the three shares are about equal. The threshold follows from 50 us per wake-up and was not tuned.

Not built: overlapping one block's hashing with the next block's programs. Accounts are their own leaves, so it needs a copy of every changed leaf and its siblings.
It adds CPU, and the caller would still spend 600 ns on the programs, the sort and the invariants.

### Signatures, option by option

The library merges equal keys within a batch, ignores pre-decoded keys in batches, and draws 32 random bytes per batch. 2026.10.0 is its newest release.
All variants ran at once, pinned to one core so that they shared its noise. Each column is a core; the figures are CPU us per transaction of `check_block` on 8,000.

| Option | Core 1 | Core 2 | Core 3 | Kept |
| --- | --- | --- | --- | --- |
| 0.1.0: batches of 2,000 in entry order | 5.22 | 3.81 | 5.19 | |
| Batches of 4,000 in entry order, ids in 16 lanes | 4.98 | 3.61 | 4.86 | |
| Sorted by key, batches of 500 | 5.63 | 4.34 | 5.59 | |
| The same, 1,000 | 5.05 | 3.67 | 5.16 | |
| The same, 2,000 | 4.93 | 3.79 | 4.88 | |
| The same, 4,000 | 4.94 | 3.46 | 4.74 | Yes |
| The same, 8,000 | 5.26 | 3.55 | 4.76 | No |
| 4,000 and `codegen-units = 1` | 4.80 | 3.16 | 4.60 | Yes, for two packages |
| 4,000 and `target-cpu=native` | 4.58 | 3.18 | 4.63 | No: the binary must run on any x86-64 |

On four cores, 0.1.0 took 5.40, 5.85, 3.53 and 5.35, and the final build 4.68, 5.26, 3.08 and 4.66: 10 to 13% less. Nearly all of the rest is inside the library.

A failed batch is now retried in groups of 512, then of 32, then singly. On four threads, one run each: with 0.1% invalid signatures a block of 8,000 takes 13.5 us per
transaction (15.9 before) and 40 ms (37), and with all invalid 43 us (38) and 97 ms (81). The worst case pays for the extra level.

## Blocks of 5,000 to 20,000 transactions

The same VM at a load average of 60 to 150. By `perf` on `benchmark_auditor execute 10000`, `execute_block` takes about 1.6 us of CPU per transaction. The caller's
share is 0.8 to 0.9: about 0.55 for the programs, 0.1 for the sorted changes and 0.25 for the markets' invariants and trees. The pool takes 0.5 for the trees and 0.3 for the
payments' invariants and the receipts. On a machine half as fast, the caller would be 80% to 90% busy at 500,000 tx/s.

Separate processes differed by more than any option, even when they ran at the same time. The rows marked * therefore alternated block by block within one process,
in which two identical variants differed by up to 0.08 us. Figures are CPU us per transaction.

| Option | Measured | Before | After | Kept |
| --- | --- | --- | --- | --- |
| Prefetch the payload while splitting it | `decode_block` by `perf`, once | 0.062 | 0.014 | Yes |
| Fill the verifier's items in place | `verify_batches` by `perf`, once, less the row above | 0.12 | 0.08 | Yes |
| Read the sender's key outside the cosigners' loop | `decode_entries` by `perf`, once | 0.090 | 0.096 | No |
| Hash 512 paths at a time through the lowest six levels* | `execute_block` | 1.73, 1.65, 1.82 | 1.67, 1.69, 1.84 | No |
| The same with 128 paths* | `execute_block` | The same | 1.81, 1.77, 2.06 | No |
| Prefetch decoded entries 64 ahead* | `execute_block` | The same | 1.65, 1.59, 1.85 | No |
| Inline the comparison of postings* | `execute_block` | The same | 1.67, 1.66, 1.79 | No |
| Log indexes and values in two lists | `execute_block`, both builds on one core | 2.34, 1.58, 1.76 | 2.28, 1.57, 1.80 | No |

Wrong guesses:

- That the store-forwarding stall in the wallet log, 11% of the block loop's samples, was lost time. Removing it gained nothing, so it probably only waited for a cache miss.
- That hashing paths in chunks would save TLB misses. Shorter chunks were worse, presumably because each level of each chunk starts without prefetches.
- That per-block allocations fault in many pages. A run of 2.5M transactions took about 25,000 faults, the benchmark's own and the warm-up included, with mimalloc's purging on.
  No buffers are pooled.

The caller's time will not fall much further without running one block's checks beside the next block's programs.

## CPU at 400,000 tx/s

The target was 0.25 core, or 0.6 us per transaction. **It was missed: the changes save about 0.3 us.** Four copies of the crates ran in one process, in random order on the same
blocks of 6,000, at a load average of 60 to 115. Ratios are medians of paired blocks, and identical copies differed by up to 0.02 (0.03 for decoding alone). Signatures are those assigned to one of 40 validators,
with a warm key cache.

| Call | Before, us per transaction | Ratio after |
| --- | --- | --- |
| `execute_block`: CPU, the caller's CPU, elapsed | 2.49, 1.33, 1.82 | 0.94, 0.935, 0.91 |
| `check_assigned_signatures` on 1, 2 and 4 threads, CPU | 1.46, 1.64, 1.86 | 0.91, 0.93, 0.91 |
| `verify_batches`, 1,000 and 3,000 entries per call | 1.82, 1.61 | 0.90, 0.91; no gain with AVX2 |
| `check_block_with_cache`, all hits | 0.34 | 0.86 |

A batch has a fixed cost, so the caller's choice of threads or pool size matters more than all of these changes. Most single changes are below the noise of a whole
call. Their figures are `perf` samples of the affected function, from one run.

| Option | Before | After | Kept |
| --- | --- | --- | --- |
| Prefetch 128 Merkle nodes together, instead of 16 per batch | 4,104 | 3,450 | Yes |
| The same, into the L2 cache only | 3,450 | 3,355 | No |
| Store a node only when its parent is hashed | 3,998 | 4,236 | No |
| Start the trees before collecting the changes (elapsed ratio) | 0.985 | 0.921 | Yes |
| Prefetch receipts and the records of the changes, and deduplicate the log without branches (CPU ratio) | 0.98 to 1.00 | 0.945 | Yes |
| Log indexes and values in two lists (`lower_balance` and `cancel_order`) | 1,111 | 751 | Yes; later runs confirmed only `cancel_order` |
| Prefetch the spare capacity of logs and receipts (block loop) | 4,730 | 4,824 | No |
| Prefetch the records of 64 or 128 entries, instead of 32 | 4,411 | 4,326, 4,402 | No |
| Prefetch a seat's orders before selecting them | 1,546 | 1,073 | Yes |
| Inline the comparison of postings | 631 | 137 | Yes |
| Prefetch 32 entries together in `check_payments` | 3,264 | 3,532 | No |
| Transpose message blocks with shuffles instead of gathers | 1,657 to 1,816 | 1,362 | Yes |
| List and look up signatures per decoded chunk, and sort references (ratio with all hits) | 1.00 | 0.91 | Yes |
| Inline `read_instruction` (ratio with all hits) | 0.90 | 0.84 | Yes |
| Prefetch the start of each payload too | 980 | 726 | Yes |
| Prefetch the source and destination of decoding | 1,024 | 1,068 | No |
| Prefetch in `list_items`, and no branch on the assignment (ratio) | 0.92 | 0.92 | No |
| A counting sort of the verifier's saves, and one row per step (ratio at 1,000) | 1.00 | 0.95 | Yes |
| Save running sums with a vector blend | 11,451 | 11,054 | Yes |
| Fold by 19 with `vpmullq` only | 11,639 to 11,959 | 11,293 | Yes; not measured on Intel |
| No prefetch of points | 10,087 | 10,974 | No |

The wrong guess was that a node's second access costs as much as its first. Presumably only the first misses the cache on the host's page table.

Rejected on paper: 9-bit windows need under 5% fewer multiplications at 3,000 points and more at 1,000, and do not fill eight lanes. A key cache of 128 MiB would save about 0.03 us.

## Overlapping consecutive blocks

At 500,000 tx/s the serial thread of the slowest machines was occupied for 90% of the time. Timers in a block of 8,000 showed that less than half of that is the programs, which ended
after 3.4 ms. The markets' check, the account tree and the payments' check ended after 6.4 to 7.3 ms, and the join after 7.4 to 8.3.

`start_block` now returns once the state has been read. The trees above their lowest level, the receipts' hash and the payments' check run beside the next block's programs.
The lowest level is hashed before that, so no sibling is copied. The payments' check gets a copy of the few records that a transaction can use without writing them.

The old and the new crate ran in one process, in random order on the same 101 blocks of `benchmark_auditor execute 8000`, on the shared VM at a load average of 28 to 77.
Figures are the medians of the paired ratios, in three runs. The old call took 6.4 to 9.0 ms, and about 1.55 us of CPU per transaction.

| Option | Serial thread occupied | Time to the result | CPU | Kept |
| --- | --- | --- | --- | --- |
| Rules version 3, against the build before it | 0.98, 0.97, 0.99 | The same | 0.97, 1.00, 1.00 | Yes |
| No overlap, but four threads that also sort, and the account tree in halves (commit 04228b4) | 1.12, 0.96, 0.99 | The same | 1.08, 1.08, 1.06 | No |
| The overlap | 0.80, 0.87, 0.78 | 0.98, 0.94, 0.99 | 1.02, 1.05, 1.03 | Yes |
| That, with the small trees on the pool, prefetched heap nodes, and the indexes to prefetch listed while decoding | 0.75, 0.73, 0.77 | 0.90, 0.95, 0.93 | 1.02, 1.00, 1.00 | Yes |
| The same with the small trees on the payments' thread, at a load average of 100 | 0.84, 0.91, 0.83 | 0.93, 0.93, 0.93 | 1.01, 1.03, 1.01 | No |

**The cost:** the result of a block of 800 comes about 0.1 ms later (1.09), for 4 to 6% more CPU. The fourth row's changes were not timed singly.

The wrong guess was that shorter tasks on more threads would shorten the call. The caller's CPU time fell by 10 to 15%, but it still waited for the slowest thread.

Not built: overlapping the markets' check, a third of what remains on the serial thread. It needs a second copy of every book and its indexes.

### Attempts to cut the total CPU time

**None was kept.** By `perf`, the pool spends 30% in the library's node hashing, 18% in loading nodes, 15% in the payments' check and 9% in copying changed records. The kernel and rayon's idle loop
together take 9%, which bounds what a pool without spinning could save.

The variants alternated block by block in one process of `benchmark_auditor execute 8000`, on the shared VM at a load average of 26 to 74. Figures are the medians of 61 paired ratios
of the process's CPU time, which was 1.3 to 1.7 us per transaction. Identical variants gave 0.97 to 1.02.

| Option | CPU | Remark |
| --- | --- | --- |
| Copy a batch's children into one buffer before hashing them | 0.98, 0.99, 1.02 | |
| An own AVX-512 kernel for 16 nodes | 1.01, 1.02, 1.01 | |
| The same with two interleaved states, for 32 nodes | 1.07, 1.08, 1.08 | The states alone fill all 32 registers |
| The account tree's thread also copies the changed accounts, if it is first | 0.99, 0.99, 0.99 | |
| No pass over the entries for the excerpt | 0.96 to 1.00 in six runs | An upper bound: the pass was omitted, not replaced |
| Prefetch entries and receipts in the payments' check | 1.01, 0.99, 0.98 | |
| Prefetch its records 10 entries ahead, instead of 4 | 1.00, 1.00, 1.01 | |
| Twice as many buckets in its tables | 0.96 to 1.01 in 15 runs | About 0.01 cores at 500,000 tx/s |
| A pool of two threads | 0.95, 1.01, 1.00 | The result takes 1.2 times as long |
| A pool of one thread | 0.97, 1.01, 1.01 | 1.7 times |
| No pool | 0.96, 0.98, 0.91 | 1.8 to 2.0 times |

The wrong guesses were that the pool's wake-ups are a large cost, and that one hash state leaves the vector units idle.

## A rule that the generators missed

The auditor lacked the limit of 8,192 bytes per transaction, and the primary had it, so one longer `approve_change` in a block would have halted every validator. Only a transaction with many
cosigners, resources and members at once is that long. A comparison of the decoder with each sentence of the specification found it, and `an_approval_of_over_8192_bytes_is_malformed` now runs
both executors on each side of the limit.
