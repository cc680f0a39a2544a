# `resolve ID` ignores a payout that has ended

**Closed.** [Payment ids](../payment-clients.md) replaced the code that this page describes, including what it calls open. `transfer_and_row_with_one_id_pay_once_after_any_interruption` tests the replacement.

**Found by** a model tester of [the comparison with payouts' rows](resolve-ignores-payout-rows.md). It is open, and release 0.4.0 has it too.

**Symptom.** In both cases, `mesa resolve ID` says "will never apply" and names no payout, which permits a second payment.

- A killed transfer executes and fails, and a payout then pays its equal row and completes.
- A transfer is refused, a payout with its equal row is killed, and `resolve --cancel` reports that row as cancelled. The payout's rerun still refuses the row after an equal transfer.

**Cause,** by reading. In the first, the payout's `remove_repeated` removes the transfer's journal, and `resolve_unjournaled` reports the receipt alone. In the second, `remove_repeated` reads only pending journals, and `find_repeating_payout` skips the cancelled rows of an ended one.

**Proposed fix, not tried.** Keep the journal as unproven if the nonce's receipt is the transfer's own. That alone would widen [the refusal of an equal transfer](resolve-keeps-a-repeated-journal.md).

**Tests.** `known_issue_resolve_of_a_failed_transfer_ignores_a_complete_payout` and `known_issue_cancelled_row_and_its_refused_transfer_are_both_reported`.
