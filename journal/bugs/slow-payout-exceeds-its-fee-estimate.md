# On a slow link, a payout exceeds the fees that it has checked

**Closed.** [Payment ids](../payment-clients.md) replaced the code that this page describes, including what it calls open. `costs_are_those_of_the_dry_run_on_a_slow_link` tests the replacement.

**Open. Found by** a model tester of payouts.

**Symptom.** `--dry-run` stated 3.90 USD for 2,000 batched rows, and the wallet had exactly that. With 3 s per submission, the payout stopped with `fee_unaffordable` after 1,924 rows. Without the delay it paid all rows.

**Cause.** Each round starts with a single transfer and ends with a partial batch, and a slow link needs more rounds. `estimate_fees` assumes the fewest.

**Attempt.** The rows were split into batches once, without a leading single transfer, and each round ended between two batches. The fees then equalled the estimate in the test below, and for 2,000 rows with 3 s per submission, which otherwise cost 3.49 USD instead of 3.48. The `noop` of an expired transaction would still be extra.
It was undone, because it moves a round's reservation into a batch. A sponsored batch whose payments all fail still applies, and is in no history of its sender. In a test, `wait_until_unreserved` missed that reservation, so another payout could start inside the round. A single transfer that applies is always in that history.
It also broke 2 of the 14 tests in `payouts/later_payments.rs`, which were not examined, and the other payout tests were not run.

**Next to try.** Also treat a first batch that pays no row as no reservation, both in `send_sequentially` and when a journal is resolved.
Checking the funds again would only change the error. Requiring the worst case in advance would refuse wallets that suffice on a fast link.

**Test.** `known_issue_slow_payout_exceeds_its_fee_estimate`: after one slow submission, 4,100 rows cost 5.98 USD instead of 5.97.
