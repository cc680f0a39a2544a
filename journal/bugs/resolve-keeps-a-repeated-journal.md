# A resolved transfer's journal blocked equal transfers

**Closed.** [Payment ids](../payment-clients.md) replaced the code that this page describes, including what it calls open. `transfer_and_row_with_one_id_pay_once_after_any_interruption` tests the replacement.

- **Found by** a model tester of recent fixes. It was a regression of [eae88014](resolve-ignores-payout-rows.md), and never released.
- **Symptom.** After `resolve` had named a payout, an equal transfer was refused on a pruned gateway, or without the old archive after a recovery. The advised `mesa resolve ID` did not end the refusal.
- **Cause.** The journal became unproven although its ending was proven, so each equal transfer needed that proof again.
- **Fix.** The journal is removed once the payout's name is printed. A later `resolve ID` finds no record, and fails.
- **Open.** A transfer that executed and failed keeps its unproven journal, because `resolve ID` would otherwise report `failed`, which permits paying again. An equal transfer then still needs a node with that receipt. A file extension that only `resolve ID` reads should fix that, and was not tried. The test is `known_issue_failed_transfer_that_a_payout_repeats_blocks_an_equal_one`.
- **Tests.** `reopened_transfer_names_the_payout_with_its_equal_row` and `refused_transfer_names_the_payout_whose_equal_row_has_a_later_nonce`.
