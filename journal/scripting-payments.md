# Payment ids in Python and TypeScript

## The problem

Python had its own payment queue of 2,095 lines, and TypeScript needed a stored transaction to survive a crash. Both now mirror [the Rust client](payment-clients.md) file by file, so that one argument for safety covers all three.

## Records that the ledger never sees

An evicted record that a scan finds is reported without a transaction, so one node could invent it.

| Option | |
| --- | --- |
| The receipt proof of the record's transaction | It needs no stake, but fails once that block is pruned or on an ended chain |
| A transaction that proves the position | It costs a fee and a record, and a status must send nothing |
| **Signed responses of 1/3 of the stake** | Chosen for Python, as in Rust. TypeScript trusts its gateway for outcomes anyway |

If the position is evicted before the validators answer, Python hashes their records up to a retained one. Treating that as a contradiction would rescan the whole log.

## A lock defeats batching in asyncio

The first version guarded the shared scan with `asyncio.Lock`. It admits one waiter per iteration of the event loop, so nearly every call got a round of its own. 20,000 concurrent calls on a log of 4,096 records took 7,289 transactions. Calls now share the scan's reads, and take 93. JavaScript resumes all waiters before its next timer, so TypeScript keeps its lock.

## Generated models

| Option | |
| --- | --- |
| A general generator | Not tried. The libraries need tagged unions with an unknown variant, amounts as integers, and their documented names |
| **A script for both languages** | Chosen. It omits the descriptions, so an edited comment outdates no file |

The document lists required fields in their declared order and the others alphabetically, so the positions of some Python fields have changed. TypeScript's public types have `bigint` amounts, and remain conversions of the generated ones.

## What the altered replies found

Altering each field of each reply found that one node could stop a first payment by inventing a log. The other nodes then answered `not_found`, which was final. It also found that `mesa hold capture` proved a placement on the first node while it tried the others.

## Speed

One process, 4 validators on loopback, `confirmed`, a shared 32-core machine at a load average of 94 to 118. The ranges are those of three runs, and the balance was exact in each.

| Seconds | Python | TypeScript |
| --- | --- | --- |
| 100,000 ids in one call | 4.5 to 4.8 | 6.5 to 7.2 |
| 20,000 concurrent calls | 4.4 to 4.9 | 2.3 to 3.0 |
| The same on an evicting log of 16,384 records | 5.0 to 6.2 | Not measured |
| 100 calls in series | 1.1 | 1.2 to 1.3 |
| 100,000 paid ids again, in a new `Wallet` | 1.0 to 1.8, evicted | 6.3 to 7.1, retained |

Except in series, the client's own CPU time is about equal to each figure. Before the scan's reads were shared and woke their waiters through one event, Python's two concurrent rows were 7.2 to 11.1 and 13.3 to 16.6, at a load average of 20 to 43.
