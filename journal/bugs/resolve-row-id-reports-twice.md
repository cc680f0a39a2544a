# `resolve ROW_ID` left two permissions for one payment

- **Found by** a model tester of recent fixes. It was a regression of [eae88014](resolve-ignores-payout-rows.md), and never released.
- **Symptom.** After a transfer and a payout with its equal row were killed, `resolve ROW_ID --cancel` said that the row will never apply. The next `resolve` said the same of the transfer.
- **Cause.** With any id, `resolve` kept the journals that a payout repeats.
- **Fix.** It also removes them if the id is an unresolved transaction of that payout.
- **Test.** `row_resolved_by_its_id_and_its_equal_transfer_are_reported_once`.
