# A payout discarded the correct nodes' payment if it knew the transaction

- **Found by** a model tester of the wallet commands. One validator omitted a settlement from one of two paying accounts, where it netted to zero, and that row was paid again.
- **Cause.** The searches of several nodes were merged by transaction id, but one transaction can pay several rows.
- **Fix.** The key also has the recipient, the asset and the amount. It omits the reference, because a node may have pruned a hold's, and every other one is proven with the bytes.
- **Tests.** `payout_keeps_a_leg_that_only_other_nodes_list`.
