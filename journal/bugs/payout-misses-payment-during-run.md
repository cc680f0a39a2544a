# A payout missed a payment during its run, or never reported a double one

**Found** by a model tester of the commands. A settlement that the payee sent during the first round paid a row of the second, which was then paid again. And a row that another program paid in flight was never named if its round failed or was killed.

**Cause.** New blocks were searched only after a round that had lost a nonce and succeeded. A payee's settlement or capture takes no nonce of the payer. Later runs searched only for unpaid rows.

**Fix.** The new blocks are searched before the first round and after every round, failed or not, for its paid rows and all unpaid ones. A match needs no proof, and with several listed nodes others are asked too. This search does not require 1/3 of the stake, because a run with `--pay-again` may list less.

A run first checks the rows that the previous, unfinished run paid, from that run's journaled height to its last payment. A later payment is no evidence, because it may be next month's. A `decisions` record marks the preceding rows as checked, and is repeated after a report, so each is made once.
A new record with the checked height was rejected: it needs a new journal version, and would leave the journals of 0.4.0 unchecked. If the height is pruned, the run warns and continues, because failing would block the payout for good.

**Open: a row in flight is still paid twice, and reported afterwards.** This entry first argued that no fix exists. A model's second reading refuted that for the main case.

- *Another program pays with the payer's nonces.* Still to try: keep one transaction in flight, whose nonce directly follows the searched state. The other payment then supersedes it or follows it. The cost is one confirmation per batch of 255 rows. It was not built. `test_known_issue_payout_repeats_a_transfer_that_precedes_its_submission` is expected to fail.
- *Another wallet sends a settlement or a capture.* No fix exists in the client. It takes no nonce of the payer, no instruction depends on the absence of a payment, and it can execute between the last search and the row.

**Cost.** Each round's postings are read back, from up to three nodes of a small network. The journal's format is unchanged.

**Tests.** `settlement_during_the_run_stops_a_row_of_a_later_round`, `double_payment_is_reported_once_although_it_fails_the_round`, `double_payment_of_a_killed_run_is_reported_once_by_the_next`.
