# Many markets in the auditor

## Problem

With 1,000 markets, the auditor's serial thread limited the network to 115,000 tx/s. The target is 300,000, or 3.3 µs per transaction. In a profile, half of that thread's samples were the markets' invariants and change lists, which read the live books. It then waited for the books' hashes.

## Options

| Option | |
| --- | --- |
| Check the markets in parallel while the serial thread waits | At most 1.4 times the rate (computed) |
| A lock per book, which the next block waits for | A block touches most markets at once, so it would wait at its first entries |
| Copy, per block, what the checks read | The search for a passed-over order reads records that no list of changes names |
| **A second copy of the books, which follows a journal of writes** | Chosen. It costs 48 bytes per order and about 60 per seat |

The programs append each new seat or order to one journal. Tasks of about 1,500 writes apply it to the copy, which yields the prior values, and check and hash their markets while the next block runs.

No check became weaker, and two became stronger. The invariants used the programs' indexes to find an unwritten seat or order. They now have their own index of seats, which also shows a wallet's second seat. A kept quote is written unchanged, so an order that the programs' index loses is a violation.

The serial thread still lists and hashes the small tables, and waits while other threads read the written wallets and accounts.

## Results

`benchmark_pipeline markets`: 60% requotes of 2 to 6 orders, blocks of 4,000. CPU µs per transaction on a shared EPYC VM at load averages of 60 to 250, where one build varies by a quarter.

| Change | Serial thread | All threads |
| --- | --- | --- |
| Before | 4.8 to 7.5 | 7.5 to 10.9 |
| The copy, trees hashed a level at a time across markets, and summaries without their single-node levels | 2.5 to 2.6 | 5.8 to 6.2 |
| The programs prefetch in five passes over 32 entries. A seat's first ten orders, the first 256 vacancies and the seat index need no B-tree. The end of a block visits only markets with a deadline | 1.1 to 1.3 | 4.3 to 5.2 |
| Summaries 8 wide instead of 16, skipped if unchanged, and prefetches in the copy | The same | 5 to 8% less, in three pairs that each shared a core |

The second row's parts were not timed apart. Moving the work explains the serial column. In the profiles, the hashing kernel fell from about 1.7 µs to 0.4: a small table's 13 levels above its top were single compressions.

What remains on the other threads is mostly cache misses in the copy. The summaries were their largest part, at 14%.

On an idle EPYC VM of 32 cores, three alternating runs of 59584aa8 (before) and c04d71e5 (after):

| | Before | After |
| --- | --- | --- |
| `benchmark_pipeline markets`, tx/s | 242,000 to 264,000 | 610,000 to 662,000 |
| Its serial thread, CPU µs | 3.3 to 3.5 | 1.1 to 1.2 |
| `mesa bench --local 4 --workload many-markets --rate 250000 --seconds 6`, confirmed of 1.8M | 0.99M to 1.16M | **0.81M to 0.89M** |
| Its timeouts | 81 to 8,728 | 1 to 5 |
| Its CPU µs per transaction | 50 to 56 | 45 to 46 |

**The network misses the target**, and refuses about half of that load. The auditor alone runs at twice the offered mean rate, but a burst offers 750,000 tx/s. Why fewer transactions confirm than before was not found: the two commits also differ in other crates, and the validators were not profiled.
