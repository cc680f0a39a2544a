# Payment ids in the client and the commands

## The problem

The ledger [pays an id once](rules-version-7.md) if the client signs it with a true position. The client had to do that without a store, at 50,000 payments a second from one wallet, and replace a queue (2,900 lines), a payout's searches (3,200) and its journal, whose ids are in no log.

## Positions

One mechanism, a scan that only hashes, serves every start. The model also permits jumping to a failure's record for a retry. A batch has one position for all ids, so a retry instead scans to the log's end, which needs no second rule.

Ids with different starts never share a transaction. The lowest of their positions looks safe, but a recovery makes a stored position invalid, its worker falls back to index 0, and the id is then recorded below another id's later position.

A record that the scan finds is as unproven as its position, and here the ledger never sees that position, because nothing is sent. A node could invent "paid". So validators confirm the chain value first.

The record cache has no stored position, and is hashed again at each load. With a stored one, a flipped bit in an id would pay twice. Now any damage gives `invalid_position`.

## The log grows before it evicts

A log sized for the payments in flight is cheapest. But after one eviction each new name needs all evicted records, and gateways prune after an hour, so a wallet without an archive would be refused for good. The default therefore grows the log to 2^20 records, for 1/8 of a fee per payment, and only while pages have their base price.

## Rounds

| Option | |
| --- | --- |
| A sequence per call | Each costs a fee unit and 4,000 of the block's cost |
| One sequence for all calls | A cancelled call leaves a gap, which needs `noop`s again |
| **A pool of sequences, one per round** | Chosen. A doubt drops the sequence |

With a fixed number of rounds, a block's confirmation frees many at once, the next few calls take them all, and the rest wait for the next block. So rounds start at most every 2 ms.

## Measurements

The nodes and the commands were a release build of 57518f44. The host's 32 cores had a load average of 15 to 160 from other programs, so the rates are lower bounds. No earlier build ran beside them. Each line is one run of `measure_payments`, with proofs of all receipts.

| Arguments | Load | Payments/s | p50, ms | p99 |
| --- | --- | --- | --- | --- |
| `plain 1000`, three runs | 25 to 160 | 1,000 | 9.1, 11.8, 11.9 | 14.9, 19.6, 19.7 |
| `named 1000`, beside each | 25 to 160 | 1,000 | 10.1, 13.4, 13.5 | 16.1, 22.3, 22.5 |
| `named 50000 6` | Above 100 | 49,414 | 21 | 53 |
| `named 50000 40` | 23 | 49,677 | 17 | 858 |
| `named 50000 5`, after 2M records | 21 | 49,548 | 21 | 70 |
| `named 50000`, after 1.5M records | Above 100 | 38,974 | | 2,100 |
| `single 20000` | Above 100 | 19,794 | 38 | 316 |
| `named` at 200,000 to 300,000, 2,048 per call | Above 100 | 72,000 to 83,000 | | |
| `named 300000 3 2048`, two runs | 48, 53 | 225,183, 176,733 | 61, 1,300 | 1,000, 2,300 |
| Four processes of `named 125000 6 2048`, two runs | 23, 40 | 461,090, 243,282 | 620, 6,400 | 1,300, 8,500 |
| Four processes of `named 250000 4 2048` | 16 | 382,049 | 5,200 | 6,800 |

The runs with four processes had a log of 2^22 records, and give their worst process's latency.

**Batches miss 1M a second.** The client takes 9 us per payment, of which 61% decode the receipts' JSON. A receipt is buffered up to four times: for the flattened status, its tag, `TransactionRecord::original` and each event's tag. The nodes' limit with ids was not measured separately. Binary receipts in `submitAndWait` would remove the decoding on both sides.

**The first scan stops all calls of a process.** It took 3.1 s for 2M records, and 4.4 s for 1.5M under more load, because it reads one page at a time. It is the probable cause of the p99 of 858 ms, in the only run in which the log starts to evict.

| `payout_time.py` | Load | First run, s | Rerun from another state directory |
| --- | --- | --- | --- |
| 10 rows, public, private or aged, ten runs | 30 to 160 | 0.42 to 0.46 | 0.37 to 0.43 |
| 100,000 rows, public | 90 to 160 | 3.05, 2.91, 2.02 | 2.58, 1.94, 1.53 |
| 100,000 rows, public | 30 to 50 | 1.50, 1.78, 1.37 | 1.38, 1.39, 1.41 |
| 100,000 rows, private | 160 | 3.22, 3.18 | 2.98, 2.83 |
| 100,000 rows, private | 30 to 50 | 3.53, 3.36, 3.64 | 3.14, 3.00, 3.34 |

## Commands without an id

A generated id for every `mesa transfer` would need a log per wallet. There are 2^22 logs for 220M wallets, each first transfer would take two transactions and a deposit, and it would evict the wallet's chosen ids. Orders, drafts and chains below version 7 need a record of the signed transaction in any case. So a command without `--payment-id` keeps that record, which lost everything about payouts. One rule replaces the matching: a payment with an id is refused while an equal one without an id is unresolved.

## A payout's records

Imported ids hold them, with the value as the terms hash: the name with its id scheme and rows, each amendment, and the first name that had these rows. The command reads them first, but then imports them too, so the ledger repeats the comparison if a node hides them or two runs race. The first draft gave a migrated payout's record an id of its own. A node that hid it would have made the payout new, with other row ids, so it now takes the id of the name.

Old files may repeat a payee, and a journal knows only its signed rows. Numbering the repeated rows would shift under an amendment. A migrated payout therefore keeps the journal's identity of a row, its content, and cannot be amended.

An old payout's name was its path, and the new command needs `--id`, so a user would naturally give an interrupted payout a new name. The migration therefore records each paid row a second time, without the name, and a new payout looks those up.

## The migration's guard

No program can find a store or a journal on another machine. So on a chain that began below version 7, a used wallet pays no name until its log has a marker id. A wallet whose first transaction followed the activation was exempt at first, but 0.5.0 also pays under version 7, and a tester's payout was paid twice. The log's mere existence was the first idea, but an interrupted import would then pass. A successor's genesis does not show the first chain's version, so there the guard is off, and the manual requires repeating the import.
