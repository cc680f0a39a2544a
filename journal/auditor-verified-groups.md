# Verified groups in place of the auditor's copy

## Problem

The auditor's own copy took 76 bytes per wallet with two accounts, or 14 GiB at 200M wallets. A validator must fit in 24 GiB, so the auditor has to read the same table as the primary. A bug in that table must still never lead to a vote on a wrong result.

## Design

The auditor keeps one hash per **group** of 4 wallets or 16 accounts, the tree above those, and the tables' lengths. A block copies each group that it uses from an untrusted source, patches it from the overlay, zeroes what lies beyond the length, and compares its hash with the node. Everything else reads that copy.

| Decision | Rejected, and why |
| --- | --- |
| Rehash from the verified copy, and reuse the hashes of unwritten children: 2 hashes per group, not 5 | Rehashing from the table. A sibling that changed after its check would enter both executors' hashes |
| Undo restores saved nodes, and the holds' counts have an undo log | An undo that reads records needs a second verification, and can fail |
| Verify before the programs run | Verifying beside them hides the time, but a wrong link could make a program loop forever |
| The serial thread verifies any chunk of 64 groups that no helper has finished | A fork and join waits for pool threads that are still checking the parent block |
| The auditor polls the source's height, and releases up to there and its own finalized block | A callback from the committer would take the auditor's lock, for which votes wait |
| After a mismatch the programs read placeholders, and the auditor refuses everything from then on | Unwinding: a release build aborts on a panic |
| `mesa audit` and tests use a second implementation of the source | A second storage path in the programs. The audit now pays for the verification too |

The overlay stores records, not groups: about 190 bytes per transfer instead of 1,344. A group's latest entry repeats the group's earlier records, so a busy group needs one lookup however many blocks wrote it.

## Results

`benchmark_pipeline`, with 50 unfinalized blocks and three accounts per wallet, on a shared EPYC VM with AVX-512. Load averages were 50 to 150 on 32 cores, so elapsed times mean little, and CPU times vary by a tenth. The own copy is 97be98ce with the same benchmark. Ranges are three runs.

| CPU µs per operation | Own copy | Verified groups |
| --- | --- | --- |
| Uniform transfers, 100M wallets, blocks of 3,000: all threads | 2.1 to 2.3 | 3.0 to 3.6 |
| Its serial thread | 0.32 to 0.33 | 0.73 to 0.75 |
| Its decoding, which now lists the operands | 0.14 | 0.20 |
| Its elapsed ms for one block | 4.4 to 5.2 | 5.1 to 6.0 |
| `national`, 10M wallets, blocks of 2,000: all threads | 3.0 to 3.6 | 4.0 to 4.4 |
| `id-batches`, 3M wallets: all threads | 1.9 to 2.1 | 2.2 to 2.8 |
| A block of one transaction | 44 | 47 |

So a transfer costs about 1.1 µs more, or a third of a core at 300,000 tx/s. The serial thread's time includes the chunks that it verifies while the helpers have no core. At 200M wallets, one run took 3.9 µs per transfer, and one of `national` with AVX2 took 6.1.

The fixed cost of a block is 0.5% of a slot, so `SubtreeRoots::from_commitment` and the other per-block steps were left alone.

| Each change | Its gain |
| --- | --- |
| The overlay's first index was a table with linear probing, and a release removed each entry. It took a sixth of the samples. Chains in a queue need no removal | 4.1 to 3.4 µs per transfer, in one pair of runs |
| The operands' positions in a table that can be prefetched, and prefetches of the copies' buffers | About 3% |
| The ancestors' prefetches interleaved with their hashing | About 1%, within the noise |
| All markets' changes in six lists, not six per market, and prefetches of the summaries | At the median of the pairs, 9% of `national` and 5% of `markets`. Three of nine pairs were slower |
| The books' trees updated tree by tree within a level | 2 to 6% of `markets` |
| The invariants copy earlier payment records by page, not into a map by record | About 4% of the samples of `id-batches` |
| Prefetching the books' tree nodes or the overlay's queue, and spreading a batch's prefetches of ids over its payments | None that the noise resolved; removed |

With one helper from 512 groups, blocks of 300 took 4.4 µs of CPU per transaction, of which the serial thread had 3.5, and ended no sooner. The threshold is now 1,024.

## Memory and the start

With 200M wallets and 600M accounts, the trees took 3,549 MiB, and hashing them on 8 threads 5.6 s, or 6.8 s with AVX2. That includes generating the records. With 400M accounts the trees compute to 2.98 GiB, which is the design's 16 bytes per wallet. The overlay computes to 32 MiB of buckets and 40 to 80 MB of queues at 300,000 tx/s.

The acceptance filter is built from the policy numbers that the hashing pass collects, not from two walks over the wallets. The payment index and the invariants' fingerprints are built a shard per thread, at their final size. Loading and scanning a state with 2^23 payment records fell from 4.0 to 1.7 s.

## What remains

- Hashing is a quarter of the time, at about 21 ns per node. Most of the rest is cache misses.
- Batches with ids are bound by two serial passes of about 0.9 µs per payment on this machine: the programs, and the payments' check. A fifth to a third of each is misses in its hash table, and a sixth is the log's chain. The check could verify the chain in SIMD lanes, one page per lane.
- The indexes of holds are still built on one thread, and so is the scan of a genesis.
- Groups of 16 wallets would free 1.5 GiB, for 16 more hashes per sender.
