# `resolve` permits paying a row that a payout has not yet signed

**Closed.** [Payment ids](../payment-clients.md) replaced the code that this page describes, including what it calls open. `transfer_and_row_with_one_id_pay_once_after_any_interruption` tests the replacement.

- **Found by** a model tester of recent fixes. [eae88014](resolve-ignores-payout-rows.md) fixed only signed rows.
- **Symptom.** A payout of several rounds is running or interrupted, and a row of a later round equals a refused transfer. `resolve ID --cancel` says that the transfer will never apply, which permits a second payment. The payout then pays the row.
- **Cause.** A payout's journal has only signed attempts.
- **Proposed fix.** Record the hashes of the planned rows, or fail while a payout of the wallet may have unsigned rows. Neither was tried, because the release was too close to test a new record or a new refusal.
- **Test.** `known_issue_resolve_ignores_an_unsigned_row`.
