# Payment logs in the primary executor

**Problem.** Each payment id needs the latest retained record of its wallet and id, among up to 2^23. Each record also evicts one, and a block must be reversible.
One wallet should sustain 50,000 single payments a second, and 1M in batches. Transactions without ids should lose under 2% of their rate.

## The index

Only the last option was built.

| Option | |
| --- | --- |
| A hash table per wallet | A large log rehashes all its ids inside one block, and millions of logs each need an allocation |
| Hash chains through the records, whose walk stops at `first_index` | An eviction costs nothing. But a sender that retries one failed id builds a chain of any length, and a reservation rebuilds the buckets |
| **1,024 hash tables for all wallets, with only each id's latest record** | An entry has 32 bits of the hash and a table index, so growth reads no record. The undo is a list of replaced indexes. The seed is random, because senders choose their ids |

All logs share one mutex. The auditor is serial, so separate locks would not raise a validator's rate.

A batch looks up all its ids before it runs, and an eviction its page's 16, so that the cache misses overlap. With that, and with the id hashed as integers,
a batch's payment fell from 1,424-1,558 ns to 961-1,149 (three runs each, at the same time). We did not separate the two changes. Single payments did not change.

## What an id costs

`cargo run --release -p mesa-differential --example measure_ids 262144`: a full log of 4.2M records, blocks of 10,000 payments from one wallet in 32 temporary sequences.
Cells are median ns of CPU time per payment for execution and hashing on one thread, without signatures. The machine was an AMD EPYC VM with 32 cores at load average 130, which inflates them.

| | Primary, no id | Primary, with an id | Auditor, no id | Auditor, with an id |
| --- | --- | --- | --- | --- |
| Single transfers | 432 | 3,029-3,431 | 720 | 4,157-4,760 |
| Batches of 200 | 211 | 961-1,149 | 317 | 3,056-3,186 |

Decoding adds about 800 ns to a single transfer with an id, and 120 to a batch's payment, on other threads.

Single payments reach 210,000 a second in the slower executor. Each position is 8 records inside a page here, so it takes 8 hashes, which no executor caches.
**Batches miss their target:** the primary reaches about 1M a second on one thread, and the auditor 320,000. Part of both is Merkle hashing, which a validator spreads over threads; that was not measured, nor was a network.
The chain is serial within one wallet, at one BLAKE3 compression per record.

## Transactions without ids

One process held the primary of 0.5.0 and this one, each with 3M wallets, and ran 400 blocks of 4,000 transactions on both in alternating order. That driver is not in the repository.
Cells are three runs' medians of the added CPU time for decoding, execution and hashing, without signatures, at load average 200.

| Blocks | Added time |
| --- | --- |
| Transfers | 1.7 to 2.4% |
| Transfers, while 1,000 other wallets require acceptance | 1.7 to 3.0% |
| 8% requotes | 1.4 to 3.6% |
| Only requotes | 3.1 to 3.3% |

That is about 25 ns per transfer. It was 3.0 to 3.7% until decoding skipped the count of ids for instructions of earlier versions, and requotes lost up to 6% until a seat's write skipped the comparison of absent scheduled cancels.
A validator also verifies signatures and runs the auditor, so the primary's share of its loss is smaller.

## What the scheduler had to learn

Version 7 has three dependencies that no declaration shows.

| Dependency | Schedule |
| --- | --- |
| An opened sequence takes the lowest vacant index | All transactions with temporary nonce 0 conflict |
| A credit reads the policy of the account's wallet | If an entry can change a wallet's policy, each task that accesses one of its accounts runs in the exclusive phase |
| A first deposit reads `max_seats` and the number of markets | If an entry can change either, every market's task runs in the exclusive phase |

A credit must not read the payee's wallet record, which another task may be writing. The primary keeps the set of wallets that require acceptance, and a map from wallets to policies.
