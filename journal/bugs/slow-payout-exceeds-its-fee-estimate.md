# On a slow link, a payout exceeds the fees that it has checked

**Open. Found by** a model tester of payouts.

**Symptom.** `--dry-run` stated 3.90 USD for 2,000 batched rows, and the wallet had exactly that. With 3 s per submission, the payout stopped with `fee_unaffordable` after 1,924 rows. Without the delay it paid all rows.

**Cause,** by reading. A round that ends before its expiry splits its other rows again, and the next round starts with a single transfer. `estimate_fees` assumes that no round ends early.

**Proposed fix,** not attempted. Check the funds again before such a round, so that the error names the missing amount. Requiring the worst case in advance would refuse wallets that suffice on a fast link.

**Test.** None. The reproduction depends on where a round's deadline falls.
