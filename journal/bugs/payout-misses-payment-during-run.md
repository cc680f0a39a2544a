# A payout missed a payment during its run, or never reported a double one

**Found** by a model tester of the commands. A settlement that the payee sent during the first round paid a row of the second, which was then paid again. And a row that another program paid in flight was never named if its round failed or was killed.

**Cause.** New blocks were searched only after a round that had lost a nonce and succeeded. A payee's settlement or capture takes no nonce of the payer. Later runs searched only for unpaid rows.

**Fix.** The new blocks are searched before the first round and after every round, failed or not, for its paid rows and all unpaid ones. A match needs no proof, and with several listed nodes others are asked too. This search does not require 1/3 of the stake, because a run with `--pay-again` may list less.

[At first](rerun-omits-double-payment.md), a run checked the rows that the previous, unfinished run paid, from that run's journaled height to its last payment. A later payment is no evidence, because it may be next month's. A `decisions` record marks the preceding rows as checked, and is repeated after a report, so each is made once.
A new record with the checked height was rejected: it needs a new journal version, and would leave the journals of 0.4.0 unchecked. If the height is pruned, the run warns and continues, because failing would block the payout for good.

**Cost.** Each round's postings are read back, from up to three nodes of a small network. The journal's format is unchanged.

**Tests.** `settlement_during_the_run_stops_a_row_of_a_later_round`, `double_payment_is_reported_once_although_it_fails_the_round`, `double_payment_of_a_killed_run_is_reported_once_by_the_next`.

## A transfer that supersedes one row and pays a later one

This entry first argued that no fix exists for a row in flight. A model's second reading refuted that for a program that uses the payer's nonces.

**Cause.** A round sent all transactions after its first together. A transfer that took the nonce of one released the next, whatever it had paid.

**Fix.** A transaction is sent only after a proof of the one before it. If that was superseded, the blocks up to the superseding transaction are searched first. A match or a failed search ends the round. That first version had [several regressions](sequential-payout-rounds-regress.md). Cancelling at each supersession needs no search, but was rejected, because every unrelated payment would cost up to a round of `noop`s.
A resumed round is also resent singly, and cancelled from its first superseded transaction on.
A round must end before it expires, so one of single transfers now starts with 16 rows and grows with the rows that the previous one *paid*. Its size used to follow the rows that it had signed, and a round that was superseded at once would have looked fast.

**Cost.** One confirmation and one proof per transaction. These are seconds on four local validators, over loopback, on a 32-core host with a load average above 100, alternating. The old build is a release build, and the new one has `opt-level = 2`.

| Case | Before | After |
| --- | --- | --- |
| `payout_time.py`: 100,000 rows, 100 payees | 7.31, 4.54, 3.86 | 11.01, 11.72, 10.73 |
| 500 rows with `--single-transfers` | 0.49, 0.89, 1.85 | 6.88, 8.98, 9.53 |

The first case now misses its target of 5 s. At 150 ms per transaction, 100,000 rows would take a minute in batches and four hours singly.

**Tests.** `transfer_that_supersedes_a_row_stops_the_later_row_that_it_pays`, for a first and a resumed run. `unrelated_transfer_that_supersedes_a_row_costs_no_noop`.
`payout_proves_every_paid_row` found the last row by its position in a response with several results, and now finds it by its amount.

**Open: beside a busy program.** Its rounds start with `noop`s and are still sent at once. A payment may be sent only after the preceding nonce is confirmed and searched, and a program that submits its next transaction on that same confirmation is always earlier.
The attempt sent the `noop`s, searched up to the last one, and then sent the payments singly. That stopped the double payment, but in 6 of 6 runs of `copies_on_three_machines_beside_a_busy_payer_pay_each_row_once`, all three payouts gave up after 12 rounds without a paid row. It was undone, because no payout could finish beside a program that pays continuously. `known_issue_payout_repeats_a_transfer_of_a_busy_payer` is expected to fail.

A second attempt removed the `noop`s, so that every payment followed a search of all lower nonces, and a payout gave up after 12 rounds. It was undone, because it fails beside a payment queue with two payments a second. These are three payouts of 1,000 rows each, on one validator, beside a Python queue with random arrivals, with the dev profile on a 32-core host at a load average of about 150:

| The payout's added round trip | Queued payments per second | Without `noop`s | With them |
| --- | --- | --- | --- |
| None | 2 or 20 | All paid in 1 s | All paid in 1 s |
| None | 200 | No row paid | All paid in 1 to 2 s |
| 50 ms | 2 | No row paid | All paid in 14 to 18 s |
| 50 ms | 20 | No row paid | All paid in 54 to 173 s |

A safe payment needs a pause of the other program that lasts from the proof of its last transaction to the payment's arrival. Proving only that transaction, instead of searching, would shorten the pause to a few round trips, but a queue that always has a nonce pending never pauses. That was not built.
A fix needs the ledger to refuse a payment whose preceding nonces were consumed by another sender's transactions, for example by enforcing reservations. That is a new rule.

A model's second reading confirmed this for an arbitrary program: a transaction depends on its predecessors only through the nonce, which either sender can consume. It added two points. Refusing the payout's payment would make it safe, but a busy program would starve it as in the second attempt, so the rule must refuse the other program's transactions.
And Mesa's own queue and commands could wait for a reservation, as payouts do, without a rule. That would not cover their transactions that are already signed, and would stall them for up to 30 s, so it is no small fix.

**No fix exists** for a settlement or a capture that another wallet sends. It takes no nonce of the payer, no instruction depends on the absence of a payment, and it can execute between the last search and the row.
