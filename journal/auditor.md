# The auditor's design

The auditor gates every vote, so it is on the latency path, but it is only useful if it is simple enough to be
right. It was written from `docs/specification.md` without opening the `types`, `ledger`, `executor`, `guard` or `crypto`
sources. The only shared file is the list of Ed25519 edge cases.

All figures are from `RAYON_NUM_THREADS=8 cargo run --release -p mesa-auditor --example benchmark_auditor`: 3M wallets, 21M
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
