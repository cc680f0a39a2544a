# A failed control total keeps the earlier result file

**Found by** a model tester of the commands.

**Symptom.** After `--expect-total` stopped a payout, the result file still had the `paid` rows of the previous one.

**Cause.** `Payout::new` compares the totals before the refusal can be written.

**Fix.** [The same as for a file that cannot be parsed](payout-keeps-stale-result-file.md). Comparing the totals later would have covered only this failure.

**Test.** `failure_before_the_journal_replaces_only_the_result_file_of_another_payout`.
