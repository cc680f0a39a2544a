# An earlier, unsent row cancels a transfer

**Closed.** [Payment ids](../payment-clients.md) replaced the code that this page describes, including what it calls open. `transfer_and_row_with_one_id_pay_once_after_any_interruption` tests the replacement.

- **Found by** a model tester of recent fixes. It is a regression of [eae88014](resolve-ignores-payout-rows.md).
- **Symptom.** A payout is killed, and another command cancels it. One of its later rows is paid by `transfer`, which is killed too. `resolve` cancels that transfer instead of sending it again, and names the payout. Nothing is paid until the payout is run again.
- **Cause.** `list_equal_rows` takes an equal or higher nonce for a later row, but the nonces of unsent rows stay unconsumed. `find_repeating_payout` counts every attempt of an interrupted payout.
- **Proposed fix.** Ignore attempts that ended as not sent. It was not tried, because a mistake there could pay twice and the release was too close to test it.
- **Test.** `known_issue_unsent_row_cancels_a_later_transfer`.
