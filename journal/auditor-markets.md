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
