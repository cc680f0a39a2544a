# Rules version 2

## Problem

The execution rules could not change on a live chain: a build with another rule replays stored blocks to other results. Several faults needed such a change. All were measured on four local validators of the first release.

| Fault | Measurement |
| --- | --- |
| A failing `replace_quotes` cost 500,000 and could be repeated | A backlog of 8,000 stored 1.68M entries and starved 12% of other payments |
| One wallet filled the hold table for ever | 71 s and 4.2M fees |
| 13 wallets filled a book | 5 s and 250,000 fees; no maker could quote |
| The fee was flat | 7 KB and 32 signatures, or 430 bytes of permanent memory, for one unit |
| A block of invalid signatures | 331 to 377 ms, against 35 to 129 ms when valid |
| A maker without a fee balance | Could neither cancel nor withdraw |
| Quotes in flight during a scheduled cancel | Rested afterwards, with no timer |
| A reprice that crossed | Failed, and left the stale quotes |

Except where a figure is given, the options below were compared by reasoning and not built.

## Where the version lives

- **In the header's first byte (chosen).** It was a format version that always held 1, so old headers keep their ids. A block is self-describing: the executors, `mesa audit`, an incident bundle and a
  rollback across the activation need no other input.
- In the global record. That changes `state_hash`, proofs and snapshots, and needs a migration and an undo.
- A height in the configuration. Operators who disagree about it halt the network.

Version 2 changes no record, event or hash. The indexes that it needs (holds per account, due seats with orders) are functions of the records, so the primary keeps them under both versions.

## Cost that a leader can bound

The only cost that a leader cannot see is the removal of resting orders: up to 4,096 per order and 20,000 per `replace_quotes`.

- Pack by the worst case. An order would count 102,400, so a block of 3.5M would hold 34 of them.
- A declared cost limit in the transaction. It needs a new transaction format, which released clients do not sign.
- A per-block budget of removals, past which cancels fail. Others could then keep a maker from cancelling.
- **Amortize (chosen).** An order is removed once, so the bound counts its removal when it is placed. The one cost that could be repeated, the walk over a seat's own orders in a failing `replace_quotes`,
  is gone. To overflow one block from a target of 3.5M to the limit of 8M, a client must first pay for 180,000 orders, whose bounds fill more than two blocks. The differential tests check the bound on every receipt.

## Invalid signatures

A limit of a few invalid entries per block was the first idea. It protects no better than one, because whoever can forge one entry can forge a few, and it makes both executors count across parallel batches.
With one, a verifier needs only the first failure. The later entries get the existing code `block_cost_exceeded`, which every reader already treats as "not looked at".

CPU time of the primary's stateless stage for 24,000 entries, in ms, three runs each (32 shared cores at a load average of 100, dev profile,
`RAYON_NUM_THREADS=4 benchmark --wallets 30000 --accounts 200000 --blocks 1 --block-size 24000 forged`):

| Forged entries | Version 1 | Version 2 |
| --- | --- | --- |
| None | 115 to 359 (first, with cold caches and fresh memory) | 59 to 70 |
| All | 352 to 402 | 18 to 32 |
| One in 128 | 354 to 371 | 22 to 28 |
| One in 1,600 | 132 to 140 | 31 to 37 |
| The last | 68 to 73 | 70 to 87 |

A block with no more batches than threads gains less: each failing batch is still checked twice up to its first invalid signature.

The price: one forged entry from a faulty origin voids the rest of an honest leader's block, so the mempool must react to the first forgery.

## Fees

A fee proportional to cost would have changed the price of every released client's transfer. Whole units with an allowance keep ordinary transactions at `min_fee`; the largest, 32 quotes, has 943 bytes.
`open_wallet` first cost four units, because it stores as much as four accounts. That was removed: it broke the released clients' `wallet open` on every network with fees, and a factor of four bounds nothing.
So one fee still buys about 430 bytes of permanent memory, and `min_fee` is the only price of state growth.

For a maker without a fee balance, taking the fee from the seat fails in markets that do not trade asset 0, and adds a flow of funds to every invariant. So exits run unpaid. Execution cannot keep unpaid
entries out of a block, since a failed one takes the same space; admission does, by requiring that an exit uses up an order or a deposit. The worst case is 32 unpaid cancels for two paid transactions.
An unpaid transaction stays a failure and does not become a rejection, which would be stored again in every window and would make nonces depend on balances.

## Full tables

- Holds. A limit per account alone lets 256 accounts of 16,384 fill the table. A limit proportional to the free space falls only geometrically: about 700 accounts fill it. With the second half reserved
  for accounts below 16 holds, filling takes 131,000 funded accounts, and lasts at most 2^28 slots. 128 accounts can still reduce everyone to 16 holds, for 2.1M fees.
- Books. Evicting from the seat with the most orders is fair among few wallets, but 7,800 wallets of 32 orders defeat it for about 50,000 fees. A minimum notional needs a field in the market record.
  Eviction by price does not depend on the number of wallets: to exclude an order, someone must keep 125,000 orders at its price or better, which anybody can trade against.

## Makers

- A lifetime rule cannot tell a quote in flight from a new one, because a transaction does not say when it was signed. So a due `cancel_at_slot` stays set and suspends the seat. A late heartbeat names a past slot and
  does not end the suspension. The cost: after its timer has fired, a bot must send `schedule_cancel` before its quotes rest again.
- Cancelling everything on a cross would make a failure change the state. Instead `replace_quotes` skips what cannot rest. That covers the whole kind: a reprice also failed for lack of funds just after a fill.
- A new `quote_skipped` event would have been cleaner, but released clients cannot decode a receipt or block with an unknown event, and crossing reprices are routine. Hence `order_cancelled` with quantity 0.
- A quote is kept only if its id is unchanged too. Matching on price alone would have to rename an order, which needs a new event.

## Checks

The auditor implemented version 2 from the specification alone, and the first differential run found no difference.

A network of four validators of the first release ran the reference workload at 2,000 tx/s from that release's `mesa bench` (3,000 wallets, one host of 32 shared cores at a load average near 200, one run).
They were restarted on the new build one at a time. All 140,574 transactions were confirmed and finalized, none was refused, no validator vetoed, and the slowest confirmation took 474 ms.
Version 2 began at height 3,057, and `mesa audit` passed from the genesis to height 4,904. The old `mesa audit` and the old bench's history check both report that block as wrong, so they must be upgraded too.

A wrong guess: the activation was expected after the last restart. It came during it, because a stopped validator does not count as a live one that lacks the version. That validator caught up on the new build.
