# A failed control total keeps the earlier result file

**Found by** a model tester of the commands.

**Symptom.** After `--expect-total` stopped a payout, the result file still had the `paid` rows of the previous one.

**Cause.** `Payout::new` compares the totals before the refusal can be written.

**Open.** No fix was tried. The totals could be compared after the journal is opened.

**Test.** `test_known_issue_failed_control_total_keeps_the_earlier_result_file`.
