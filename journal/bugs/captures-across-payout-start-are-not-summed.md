# A payout does not sum the captures before and during its run

**Closed.** [Payment ids](../payment-clients.md) replaced the code that this page describes, including what it calls open. `hold_stops_a_row_only_by_its_id_whatever_a_node_says_about_holds` tests the replacement.

**Found by** a model tester of payouts, on four correct validators, in 2 of 2 runs. Release 0.4.0 has it too.

**Symptom.** A payee has captured 60 of a hold of 150 that has the reference of a row of 100. After the payout's first search, the payee captures 40 and releases the rest. The payout pays the row and succeeds without a report. Both captures before the payout stop the row, and one capture of 100 at the same instant is reported.

**Cause.** In `search_accounts`, only earlier chains seed `captured_amounts`. Each later search of a run thus sums the captures from its own first height on, and sees 40. By the code, captures in different rounds are not summed either, which was not run.

**Proposed fix, not tried.** Seed each later search with the sums below its first height. The searches overlap, so each capture must then be counted once. The bug was found too shortly before release 0.5.0 to test such a change.

**Test.** The expected failure is `known_issue_payout_ignores_captures_summed_across_its_start`.
