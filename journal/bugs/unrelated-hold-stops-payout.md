# An unrelated live hold stopped or slowed a payout with `--since`

**Found by** a model tester of [the fix for hidden holds](payout-misses-another-senders-payment.md), which caused it.

**Symptom.** If one node answered and the payer had any live hold that covered a row's amount, a pruned nonce failed the payout. Without one, it took up to 109 s instead of 3 s, after 63,000 transactions.

**Cause.** To find a hold that the node might hide, the search proved the nonces before `--since`, for a hold's longest lifetime.

**Fix.** That proof is removed. No cheaper one was found: the list of holds has no proof, and comparing its sum with the proven `held` amount accepts a closed hold of the same amount in place of the hidden one.

**Cost.** The only answering node can again hide a live hold that precedes `--since`, so that its row is paid too. It can hide another sender's settlement anyway. A second listed node reveals both.

**Tests.** `unrelated_live_hold_needs_no_nonce_before_the_search`, which the previous binary refuses. Open: `known_issue_only_answering_node_hides_a_hold_that_precedes_the_search`.

[A later design](../understood-input.md) closed the open case.

**Later.** Commit 4d5353d9 ("Refuse an unproven answer of one node without --trust-node") ended the expected failure `known_issue_only_answering_node_hides_a_hold_that_precedes_the_search`.
