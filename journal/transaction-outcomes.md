# How a client learns that a transaction has ended

**Problem.** A block can reject a transaction that applies later, several validators can hold one transaction, and a confirmation can race with its submission. A client
must still get exactly one correct outcome, and must never be led to pay twice.

## Outcomes are read off the chain

The alternative was a status table keyed by transaction id, written by the mempool. It would hold facts that the chain already has, lose them at a restart, and differ between validators.
Instead a transaction has ended when its nonce is consumed or its expiry slot is confirmed, and the server stores only who waits for which (wallet, nonce).
Matching a block costs 0.3 us per transaction ([submission-stream.md](submission-stream.md)), and nothing while no client waits.

Registration reads the store while it holds the table's lock, and the validator updates the store before it notifies the server. A block is therefore seen by one or the other.
Removing that read makes the test `block_that_is_stored_but_not_yet_notified_is_reported_once` fail.

Subscriptions follow the same idea: each is a cursor over stored blocks, so resuming, catching up and following are one loop with no buffer. For that reason a book delta is a net
change and not the level's new size, which would need the state at an old height.

## Mistakes found by other checks

| Found by | Mistake | Fix |
| --- | --- | --- |
| The promise checker, on 4 and on 40 validators | `getTransactionStatuses` read its context and each nonce from separate views, so a status could be newer than the context | One view gives the context and all nonces |
| The promise checker, with 136 ms slots | A retry's `superseded` or `expired` waited for the current block to finalize, so a timeout shorter than finality returned `pending` for ever | The finalized nonce and slot decide |
| Review | `mesa payout` signed a row again on one validator's `expired` or `superseded`. A lie would have paid twice | See below |
| Review | The WebSocket library buffers a Pong per Ping without limit: 47 to 441 MB in 1 s from a client that never reads | A Ping counts against the connection's backlog |
| Review | One stream could fill the watch table by repeating a transaction behind a nonce gap | A stream gets no more than remains free. Many connections together can still fill it |
| Rereading the limits | 2,048 retries of a receipt with 4,096 fills would build a response of about 1 GB | A response stops at 50,000 events |

## Proving that a payment did not apply

Asking f + 1 validators needs their addresses, and a user usually has one. Proving the wallet's nonce needs a second kind of Merkle proof. The chosen way needs neither:
consume the nonce with a `noop` if it is unconsumed, then prove the receipt of whichever transaction consumed it. It costs one fee per expired payment.
A false `applied` is not checked by default, since a proof for each row would hash its whole block; it can cause a missed payment but not a second one.

## Payout and statement times

Four local validators on a 32-core EPYC VM shared with other work (load average 75 to 140), one run each. Batches of 2,048 rows are signed, synced and confirmed in sequence.

| Rows | Dry run | Payout | Peak memory |
| --- | --- | --- | --- |
| 1,000 | 0.02 s | 0.7 s | 37 MB |
| 100,000 | 0.2 s | 7.4 s | 116 MB |
| 1,000,000 | 2.1 s | 66 s; 9.5 s to run again | 977 MB; 1.4 GB |

A statement of 550,500 rows first took 89 s, because the store repeated a search and its reads for each record. With reads shared within a page, 500,000 rows take 7.3 s and 26 MB.
