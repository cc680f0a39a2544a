# Payment ids in the auditor

## Problem

One wallet's ids must sustain 50,000 payments a second singly and 1M in batches, and transactions without ids may lose 2%. Invariant 12 must also hold if both executors' indexes lose an id, which is the bug that pays twice.

## Design

- **Terms, return ids and sequence names** are hashed in the stateless stage, a batch's terms in SIMD lanes.
- **The chain stays on the serial thread.** Each step needs the one before it, and the next transaction may read the result, so another thread could only delay it. A position is computed once per block, wallet and index.
- **The programs' index** has 8 bytes per id: 32 bits of a keyed hash and the record's table index. It keeps only an id's latest record, and a block's undo data lists its insertions and removals. An entry per record would need no undo data, but a leader could repeat one failure 30,000 times in a block, and lengthen its lookup each time.
- **The invariants have their own set** of final ids, temporary sequences and logs, as 95-bit fingerprints. With 64 bits, a validator would halt on a collision about once a month at 1M payments a second (computed). It is maintained from the events, off the serial thread.
- **The invariants follow a log as a sequence of numbered records**, without choosing pages. At the end of the block, the written pages and records must be exactly those that the sequence implies. They also check that each refusal is true, because a false `duplicate_payment` loses a payment.
- **A filter of the wallets that ever required acceptance** spares other credits the lookup of a policy. It only grows, so it needs no undo. The invariants have their own.

Not covered by an invariant: a retry that passes a recorded failure from an earlier position, the choice of a page, a reservation's price below `max_deposit`, the capacities, and a late removal of a sequence.

## Results

`benchmark_pipeline ids` and `id-batches`: 3M wallets, uniform payees, blocks of 4,000 payments, and a full log of 2^22 records that evicts. CPU µs per payment on a shared EPYC VM at load averages of 60 to 220, where one build varies by a quarter.

| Change | Batches, serial thread | All threads | Singles, serial thread | All threads |
| --- | --- | --- | --- | --- |
| `hashbrown` in 1,024 shards, `blake3::keyed_hash` | 2.0 to 2.2 | 4.7 to 4.8 | 2.6 | 5.6 |
| Own tables with prefetches and huge pages, and one direct compression per chain step | 0.57 to 0.73 | 1.9 to 2.3 | 1.2 | 3.2 |
| One 128-bit SipHash instead of two of 64 bits, and no stored leaves of records (run beside the previous row) | 0.48 to 0.58 | 1.5 to 1.8 | | |

The first guess was that hashing would dominate. Instead, 62% of the serial thread's samples were cache misses in the index, at about 0.4 µs each on this VM, and `hashbrown` cannot prefetch. The chain had 13%, half of it in the library's wrapper.
The 16 shards have different sizes, because equal ones all grow in the same block.

Plain transfers, five runs of each build side by side: execution took 1.58 to 1.67 µs on all threads in 0.5.0, and 1.59 to 1.70 with version 7. Decoding rose from 0.117 to 0.127 µs, which is 0.6% of the sum.

At the default capacity of 2^23 records the auditor holds about 0.9 GiB (computed): 512 MiB of records, 85 of their tree, 115 of the index, 170 of fingerprints and 45 of pages.

On an idle EPYC VM of 32 cores, three alternating runs of the first row's build (59584aa8) and the last row's (c04d71e5):

| Elapsed rate per second | Before | After |
| --- | --- | --- |
| Single payments with ids | 487,000 to 563,000 | 768,000 to 817,000 |
| Batch payments with ids | 584,000 to 652,000 | 1,083,000 to 1,147,000 |
| Plain transfers | 753,000 to 862,000 | 679,000 to 923,000 |

The plain transfers vary too much between runs to resolve 2%.
