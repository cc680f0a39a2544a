# Rules version 7: payment ids, deadlines, acceptance and capacities

## The problem

A client that retries cannot know whether it has paid ([bugs/restored-queue-store.md](bugs/restored-queue-store.md)). Deadlines were slots, so after an outage of 25 s a hold of 10 s was captured. A plain transfer bypassed a bank's screening. Wallets and accounts could exhaust a validator.

A first design named each payment's creation time and attempt. An exhaustive model paid twice with it in four ways: a fast clock, a forged history, records that share a second, and a log that was released and reserved again. Its repairs needed proofs, which private wallets do not get. A **position** in a hash chain needs neither a clock nor a proof, because the ledger itself refuses a position that was computed from forged records.

The chain value must cover the transaction id. Without it, a lying node predicts the chain value that follows the id's own payment, and reports that as the position. Eight bytes suffice: the node would have to guess the id of a salted transaction that contains its answer.

## The model

`crates/differential/tests/payment_id_model.rs` was extended before the rules were written. Eviction is arbitrary in it, so it also covers pages and a capacity of 0.

| How a worker gets its first position | Result |
| --- | --- |
| The log's start | Safe, 510,850 states |
| Stored before the id's first use, whatever the node reported | Safe, 694,596 |
| It hashes a record older than the request's fixed creation time, and refuses that time until a confirmed block has reached it | Safe, 151,913 |
| The same, but it takes the node's word for the position, or accepts a future time | Paid twice |
| An honest gateway's complete index of ids, however far behind | Safe, 510,850 |
| A lying gateway, or an index that lacks pruned records | Paid twice |
| Asked again after the stored one was lost | Paid twice |
| An import of an old store's paid ids, repeated on a successor chain | Safe |
| An import that is not repeated | **Paid twice** |

The last row was new. A recovery can lose the import and keep the old payment, so a migration must keep the old store, and bind its "done" marker to the chain id. The third row means that a connector must compare a message's time with a confirmed block's, not with its own clock.

## Where the records live

| Option | |
| --- | --- |
| A ring per wallet, covered only by its chain values | The least hashing. But change lists, undo, incident bundles, the chain store, checkpoints, state sync, recovery and the served check would each need a second mechanism for variable-length state, and no segment could be verified against a subtree's root |
| A table with its own tree per wallet, like a market's orders | Millions of small trees |
| One table, with the lowest vacant record for each append | Every payment with an id would write one shared resource |
| **One table, in pages of 16 that a reservation assigns** | Chosen. Every table is an ordinary table of fixed-size records. Appends touch only the wallet's own pages. It costs about 1.7 more compressions per record and executor (computed), outside the serial thread |

A record has 64 bytes and no chain value. Its page has the value at its first record, so checking a position takes at most 15 compressions, and an executor may cache it. Keyed BLAKE3 makes a step one compression instead of two. Released pages keep their bytes, so a release costs nothing per record.

The wire carries the 20-byte id itself, so executors hash no names. Ids are in the transaction's envelope, not in a wrapping instruction: every reader of instructions, such as the history's indexes and the access filter, then sees the payment unchanged, and one batch instruction serves both cases.

A hold with an id has the `hold_id` 2^51 plus its record's index. The first draft had 2^63, which JavaScript and many JSON parsers round. No wallet nonce reaches 2^51, and trade nonces place no holds.

The first draft also answered the repeat of a recorded failure with `duplicate_payment`, and put the earlier code in an event. A client that read only the receipt's code would have reported it as paid, so that case has the code `earlier_failure`.

A log is opened explicitly. An implicit one would append to a shared table from any payment, without a price.

## The deposit

A page costs two minimum fees, refundable, while at most half of the pages are taken. The price then doubles with each further 1/32. At a fee of 0.01, a payout of 100,000 rows locks 125, the first half of the default capacity 5,243, and its last 1/32 over 10M. One reservation adds at most 255 pages, which bounds the zero records that a block appends.

## Temporary sequences

A cap on their number would need a rejection that leaders must predict, and faulty leaders could reach it without paying. Cost and lifetime bound them instead. An opening costs 4,000 and lives at most 120 s, so blocks full of openings at the default cost target hold about 12M records.

## Deadlines

No stored value is spare: version 1 allowed any slot. So the unit is a flag, in a bit that no earlier record can have set: the top bit of a hold's account id, of an order's side and of a seat's order count. The timed instructions have new tags and new events, so a released client never reads milliseconds as slots.

## Acceptance

A flag in each account would save a lookup per credit, but changing it would walk the wallet's accounts, and would widen the packed account. The flag is in the policy, and an executor keeps its own index of the wallets that have it.

A tester found that `void_hold` answered `not_authorized` for another wallet's live hold, and `unknown_hold` otherwise. For one fee per guess, that revealed a counterparty and a nonce. Version 7 checks the signers first in every instruction on a hold.

## Capacities

`approve_capacity` reuses the members' approvals, so it works with 1,500 validators, whose signatures fit in no single transaction. It does not clear them, because that would let an old approval of a validator change apply again. Seats are limited per market, by an equal share of one total, because a global count would join all markets in the scheduler.

Not bounded by a capacity: trade sequences, of which a wallet has one, and resting orders, whose limit of 250,000 per market allows 12 GB of records in 1,024 markets.

The extension tables hash into the root of the holds, which no released client opens. Their proofs of wallets, accounts, markets and validator sets therefore keep working.

## Set proofs (open)

A set proof opens the whole state commitment, so it shows the roots of small tables, which a reader can guess. No mask on a node can prevent that, because the proof must reach the voted hash. Hashing `set_hash` outside the rest of the state would change every other proof. The smallest rule found so far applies only to a block that schedules a set: its `receipts_hash` becomes `H("mesa-receipts-set" || the receipts' root || set_hash)`, and a set proof opens that. It is not specified yet.
