# Sequential rounds made payouts fail, wait and miss a double payment

**Found by** a model tester of [the fix that sends one transaction at a time](payout-misses-payment-during-run.md#a-transfer-that-supersedes-one-row-and-pays-a-later-one).

That fix made rounds smaller and payouts longer, and kept code that assumed the opposite.

| Symptom | Cause | Fix | Test |
| --- | --- | --- | --- |
| A payout exited with 0 although another program had repeated an earlier row | Only the last round's rows were compared | Each search compares all rows that the run has paid | `repetition_of_a_row_of_an_earlier_round_is_reported` |
| It stopped with `expired` when the latency rose, or on private nodes at 250 ms, and paid a `noop` per unsent row | A round is signed for 30 s, and had no deadline | A round ends 5 s before its expiry, and its other rows are signed again. A late transaction that expires costs one `noop`, which the summary counts | `round_that_outlasts_its_expiry_is_continued` |
| It waited 30 s after two consecutive supersessions | The unsent rest was cancelled, and no `noop` may precede a cancelled transaction | The round searches up to the wallet's next nonce, and continues there. Unsent transactions are journaled as such | `consecutive_supersessions_cost_no_noop` |
| After two unrelated transfers, every further round was sent at once | A round with `noop`s always counted as contended | One whose transactions all apply ends that mode | `round_without_another_payer_restores_sequential_sending` |
| One unrelated transfer failed a payout that had outlasted its node's retention | The search after a supersession began at the run's start | It begins at the last uncontended round | `search_after_a_supersession_omits_the_blocks_of_earlier_rounds` |
| On a slow link, one unrelated transfer in each of two rounds ended the sequential sending, and a row was paid twice. A second tester found this in the deadline's fix | Rows that the deadline left unsent counted as superseded | Only the other rows count | `rows_that_the_expiry_leaves_unsent_do_not_make_a_payer_busy` |
| A signer that takes 4 s was called once per 16 rows | A round's duration included the signing | Only the sending is timed | `test_slow_signer_does_not_keep_rounds_small`, which times the first round to allow for a slow host |

**Rejected.** Undoing the sequential sending would restore a double payment. Consuming a round's unsent nonces with `noop`s would release its reservation sooner, at a fee per row.

**Cost.** A round that ends early keeps its reservation until it expires. So the next round waits up to 5 s, and a run that follows a match up to 30 s. The stopped run does not wait for its own reservation.
A signer is still called once per 4 s of rows. Early ends [raise the fees](slow-payout-exceeds-its-fee-estimate.md).

`rows_that_the_expiry_leaves_unsent_do_not_make_a_payer_busy` was shortened from two expiries to one. A model's second reading found it as strict. Only the second round's late rows enter the decision, and without them, at most 6 paid rows of 16 would start a round of `noop`s, which the test refuses.
