# A payout ignores a hold that is extended during its run

**Closed.** [Payment ids](../payment-clients.md) replaced the code that this page describes, including what it calls open. `hold_stops_a_row_only_by_its_id_whatever_a_node_says_about_holds` tests the replacement.

**Found by** a model tester of payouts, on four correct validators, in 2 of 2 runs. Release 0.4.0 has it too.

**Symptom.** A hold of 85 has the recipient and the reference of a row of 100. After the payout's first search and before it sends the row, another program of the payer runs `hold extend --add 15`. The payout pays the row and succeeds without a report, and the payee captures 100 more. An extension before the payout, or a new hold of 100 at the same instant, stops the row.

**Cause.** A live hold has the height of its placement, or 0 without a record. The later search finds the match, but `list_payments` and `check_new_blocks` in `later_payments.rs` keep only payments from their first height on. By the code, that also drops a hold of an earlier round, which was not run.

**Proposed fix, not tried.** In `search_accounts`, give a live hold the height of the latest `HoldChanged` that raised its amount in the searched history. That height also decides what `--pay-again` covers. The bug was found too shortly before release 0.5.0 to test such a change.

**Test.** The expected failure is `known_issue_payout_ignores_a_hold_extended_during_its_run`.
