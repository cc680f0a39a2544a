# Invariants against a bug that both executors share

## Problem

A mutation test planted three bugs in both executors: newest order first, holds that expire one slot late, and an unchecked
`price * quantity`. All three kept every total, so invariants 1 to 6 passed and clients got wrong finalized results. The two
executors also resemble each other, down to the priority key, so such a bug is plausible.

## Design

The checks read only the signed transactions, the receipts' bytes and the changed records before and after the block.

- **Events against instructions and records (7, 8).** A copy of each written record starts at its prior value. Each transaction says which
  events must follow and how they move that copy, in exact arithmetic, and at the end the copy must equal the record. This replaced the
  old bound on each account's net loss, which accepted a payment of too little, or to the wrong payee.
- **Priority (9).** A fill asserts "no order of this side outranks this one now". A taker that stops, and a quote that rests, assert the
  same of their limit. Each side keeps the suffix maxima of its assertions, and an order is checked once, when it leaves the book or the block
  ends, against the worst assertion made while it rested. There is no sorted book and no packed key.
- **What did not change (9, 10).** An order that was passed over, or a hold that should have expired, is in no list of changes. A tree
  over table indexes, 16 wide, holds the best rank and the earliest deadline below each node. It is computed from the records, so it
  shares nothing with the heaps and B-trees whose bugs it must show.

Rejected without building:

| Option | Why not |
| --- | --- |
| Scan a market's order table in each block with a fill | 12 MB per full market and block |
| A second sorted book, replayed beside the first | It repeats the algorithm, and would need the whole book |
| Compare only the final book with the fills | It misses an order that is passed over and then cancelled in the same block, which makers do constantly |
| Best price per node, without the sequence | 250,000 orders at one price would make every check a full scan |

## Tests

`planted_bug_tests.rs` plants a bug by giving the programs another input than the signed one, or a wrongly keyed heap. Records and receipts
are then consistent with each other, and the programs need no hooks. Each case also runs without its bug. One test flips every byte of every event
of a mixed block.

Not covered: a wrong refusal (except `overflow` and the fee codes), an omitted limit or declaration check, the choice of an evicted order or a vacant index, the
order of cancellations within a receipt, and an early discard under `cancel_taking`.

## Cost

`benchmark_auditor execute 8000` on a shared Zen 5 VM at a load average of 100 to 150. Unpinned runs of one binary varied from 1.3 to 2.0 us, so all
builds ran at once on one core with `taskset`, to share its noise. Each column is a core; the figures are CPU us per transaction of `execute_block`.

| Build | Core 1 | Core 2 | Core 3 | Core 4 | Kept |
| --- | --- | --- | --- | --- | --- |
| Invariants 1 to 6, rules version 1 | 0.96 | 1.28 | 1.30 | 1.32 | |
| Invariants 1 to 10, version 2, overflow checks | 1.27 | 1.54 | 1.77 | 1.82 | |
| Prefetched buckets and records, and one market at a time | 1.13 | 1.58 | 1.58 | 1.66 | Yes |
| That, and an inlined comparison of events | 1.14 | 1.56 | 1.59 | 1.66 | No |
| That, and the programs' prefetches one chunk ahead | 1.16 | 1.46 | 1.59 | 1.66 | No |
| That, without overflow checks | 1.14 | 1.54 | 1.60 | 1.64 | No |

The new invariants add 0.2 to 0.3 us, and overflow checks nothing measurable. The first version was bound by cache misses: three dependent loads per posting, and
twelve markets' maps in turn. In a profile the third row took the payment check from 335 to 205 ns, and the market check's own function from 135 to 70.

The payment check runs on the hashing pool, which now has three threads. The calling thread spends 0.57 to 0.90 us: programs, the write logs, and the market check.

Blocks now use the pool from about 300 transactions instead of 1,200. In three runs side by side at a load average of 92, a block of 800 took 1.30, 1.31 and 1.54 ms instead of 1.80, 2.04 and 2.25, for 3.1 to 3.3 us
of CPU per transaction instead of 2.3 to 2.9. That call precedes every vote, and CPU is not scarce at such rates.

Dividing the account tree between two threads (`experiments/auditor-split-tree.patch`) cannot shorten the call, because the four tasks are already about equal, at 0.25 to 0.35 us
each under load. Its elapsed time could not be measured at that load. What remains is to overlap one block's four tasks with the next block's programs. They read the state,
so that needs copies of the sibling leaves, and a guard that takes a result later than the call.

## Growth without copies

A column moved to a mapping of twice its size when it was full: 1.3 GB copied at 42M accounts. It now leaves the heap at 256 KiB for a reservation of its
maximum length, which takes 64 GiB of address space for the accounts and no memory. Chunks would add a load to every access, and `mremap` needs `unsafe`. The map of seats became a
B-tree, the per-seat maps are paged, and an order heap allocates for a full book once it passes 8,192 indexes.

`benchmark_auditor grow` opens 8,000 wallets per block, from 21M to 45M accounts and from 3M to 27M wallets. In two runs of 3,000 blocks, at load averages of 128 and 72, the median block took 6.8 and 5.5 ms and
the worst 101 and 95 ms. The worst CPU times were 45 and 105 ms, the latter in the process's first block, followed by 55. No copy is in the profile, but the kernel's zeroing of huge pages is 23% of it,
presumably because this VM's host faults on first touch. Small pages would spread that evenly, and slow every later access. Faulting pages ahead on another thread needs `unsafe`.
