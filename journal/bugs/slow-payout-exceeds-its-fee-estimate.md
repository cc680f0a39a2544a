# On a slow link, a payout exceeds the fees that it has checked

**Open. Found by** a model tester of payouts.

**Symptom.** `--dry-run` stated 3.90 USD for 2,000 batched rows, and the wallet had exactly that. With 3 s per submission, the payout stopped with `fee_unaffordable` after 1,924 rows. Without the delay it paid all rows.

**Cause.** Each round starts with a single transfer and ends with a partial batch, and a slow link needs more rounds. `estimate_fees` assumes the fewest.

**Proposed fix,** not attempted. Split the rows into batches once, and end each round between two of them. The fees would then depend on the link only through the `noop` of an expired transaction. That moves a round's reservation into a batch, where the journal and the wait for other payouts do not expect it.
Checking the funds again would only change the error. Requiring the worst case in advance would refuse wallets that suffice on a fast link.

**Test.** `known_issue_slow_payout_exceeds_its_fee_estimate`: after one slow submission, 4,100 rows cost 5.98 USD instead of 5.97.
