# A payout paid a row again after a capture with another reference

**Found by** a model tester of the clients. Release 0.3.0 has it too.

**Symptom.** A row stopped while its hold was live. The recipient captured the hold with a reference of its own, which the ledger permits, and the same payout then paid the row again.

**Cause.** The search read the hold's reference only for a capture without one. So the recipient decided whether the payer's check worked.

**Fix.** Every capture matches its hold's reference, or any if that record is pruned or has no proof. It still matches its own too, since a hold often has none and the capture names the invoice. `--skip-paid` counts it [by one reference](capture-pays-two-rows.md).

The same tester showed that a hold before `--trusted-set` failed the whole search once it was captured, even with `--pay-again=LINE`, because its record has no proof. That now stops only its row.

**Cost.** One lookup and one proof for each capture with a row's recipient and amount. If its hold is pruned, that row needs `--pay-again=LINE` or an archive, even if the capture has another reference.

**Test.** `capture_matches_the_reference_of_its_hold_and_its_own`. Without the fix, the dry run accepted the row.
