# One outcome tracker per client library

## Problem

A design review counted six mechanisms that tracked a payment: the submission loop, `find_outcome`, `resolve_transactions`, the commands' journal, their report and the payout's search. The loop kept an optional outcome and a `may_be_held` flag per transaction, the wallet had a second loop around it, and the commands compared receipts with proofs in three places.
For users, one transaction without an outcome discarded the known outcomes of its whole list, and so did a timeout around the call.

## Decision

`TransactionTracker` has one state per transaction: signed, pending, reported or proven. Submitting, looking up, proving, resolving and cancelling are its transitions, and the released calls are one-line wrappers. The commands' report and a payout's batches use it directly, and the journal through `resolve_transactions`.

An attempt works on a copy of its batch's states, and the tracker shows them as pending meanwhile. A cancellation can therefore never expose a refusal that the second validator has not confirmed, or a superseded payment whose replacement has not been checked.

## Options that were not built

| Option | Why not |
| --- | --- |
| An idempotency key in the ledger | Both executors would need a table with a fee and an expiry |
| Replace `Outcome` and `Resolution` with the states | It breaks every released program, for no gain to users |
| A store trait, with the commands' journal moved into the library | The journal's locks and its rules against an equal command belong to the commands. A program's store needs payment ids and leases, which is a queue's job |

The payout's search for payments by other means stays separate: it has no signed transaction to track.
