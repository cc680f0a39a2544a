# The rerun of a lost row counts as a later transfer's repetition

**Closed.** [Payment ids](../payment-clients.md) replaced the code that this page describes, including what it calls open. `reruns_after_recoveries_pay_exactly_the_lost_ids` tests the replacement.

- **Found by** a model tester of recent fixes. It is a regression of [eae88014](resolve-ignores-payout-rows.md).
- **Symptom.** A payout pays a row, and a second, equal payment by `transfer` is killed or refused. A recovery loses both, and the payout's rerun pays its row. `resolve` then says "do not pay again", so one of two payments is made.
- **Cause.** `list_equal_rows` counts every row of a later chain, even if its payout signed it before the transfer.
- **Proposed fix.** Skip such an attempt if the same row has one on the transfer's chain with a lower nonce that may have applied. It was not tried, because a mistake there could pay twice and the release was too close to test it.
- **Test.** `known_issue_rerun_of_a_lost_row_hides_a_later_transfer`.
