# Looking up a payment id

## The problem

`getPayments` answers `not_found` with a position, and a client that trusts its gateway pays on that answer. The [model](rules-version-7.md#the-model) shows that this is safe only if the node has searched every record before the position. The state has a log's retained records, in order and without an index. The history has an index, but a node may have pruned it, or skipped blocks in a state sync.

## The design

| Option | |
| --- | --- |
| A map from id to record in memory | One probe per id. But it is a third copy of every retained record, updated per block and rebuilt at each start, and it lacks the evicted ids |
| Only the history's index | A node cannot answer for retained records after a state sync, and nothing audits an absence |
| **Scan the retained records that the history lacks, and search the index for the rest** | Chosen. No new state. A log of at most 256 records per requested id is scanned whole, which is cheaper than the index |

- **A scan is audited.** The node hashes the records that it has read up to the auditor's chain value. A record from the history is derived from a receipt that the auditor has checked.
- **Completeness is per wallet.** It holds if nothing was evicted, if the node has every block of a chain without a predecessor, or if its newest range of blocks has the wallet's record 0. So a pruned node answers for a wallet that began to pay recently. Otherwise the status is `history_unavailable`, never `not_found`. On a successor chain that is permanent for a wallet whose log has evicted a predecessor's record.
- **A position belongs to an id, not to the response.** A response's position could be used for an id whose answer did not permit it. After a failure the field is `retryPosition`, so a program that knows only `position` does not retry by accident.
- **The history has one index entry per id**, and one per transaction and group of 256 records, which pages of evicted records use. Both are in the references' key space: failed attempts make one id's key frequent, and the space of transaction ids assumes unique keys. The files' format is unchanged, so every release's history opens.
- **An expired temporary sequence leaves the state.** The served check keeps the last 524,288 removed sequences, so `expired` usually needs no history. Beyond that, the node needs its history of the 120 s before the deadline.

## What is not audited

That an evicted id is absent rests on the history's index, which is only sampled. So does the block time in a record from the history. A client that hashes the records itself depends on neither, because the ledger refuses its position.

## Measurements

One validator, a release build, data on tmpfs, 1.14M payments in batches of 200, and a log of 131,072 records. The machine was overloaded, so the table has the CPU time of the RPC threads per item, in three to six runs.

| Read | µs |
| --- | --- |
| Retained records | 0.36–0.40 |
| Evicted records of batches | 0.76–0.83 |
| Evicted records of single transfers | 1.6–2.4 |
| New ids, 4,096 per call, nothing evicted | 5.6–6.2 |
| The same after eviction | 15–23 |
| Settled ids in the order of payment, retained or evicted | 10–13 |
| Evicted ids in random order | 740–1,050 |
| One new id per call | 210–450 |

Evicted records of batches took 1.9–2.4 µs while each search for 256 records read a whole group of 32 receipts again. A page now uses the rest of the group. One connection with a Python client reads about 700,000 of them a second, without hashing them.

A random id costs the audit of its receipt's whole group. The history's index grew by about 10 bytes per payment, a tenth of its data. Its writer's CPU time at 1M payments a second was not measured.
