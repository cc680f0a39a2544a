# Correct private validators "disagreed" on an account with hold traffic

**Found by** a model tester of the clients: at 50 holds a second and a round trip of 40 ms, 5 of 5 statements failed.

**Cause.** Without proofs, validators confirm one node's answer. They answer from a later block, and only the balance can be read at a past height, so a changed `held` counted as a contradiction. A payout's search and `get_verified_balance` use the same function.

**Fix.** After such a difference, the client asks all nodes at once for a slot that has not come yet. Each answers when it reaches that slot, so from the same block or nearly so. It tries six times.

**Rejected.** Confirming only the balance would leave `held` unverified, and a payout uses it. The history cannot give the past value, because events have no running total of it.

**Cost.** None unless `held` changes during the read. Each further attempt takes about twice as long as the first.

**Test.** `distant_validators_confirm_a_balance_whose_held_amount_changes_in_every_block`.
