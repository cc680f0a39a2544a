# A payout's rerun does not report the repetition of an earlier run's row

**Open. Found by** a model tester of payouts.

**Symptom.** A payout of 50 single transfers was killed at its tenth submission and run again. `mesa transfer` repeated the first row, just before the kill or during the second run. That run exited with 0 and named no line.

**Cause.** `pay_transfers` compares only the rows that its own run pays. `check_earlier_run` compares the previous run's rows once, and drops each payment after the last paid slot, because it may be next month's.

**Proposed fix,** not attempted. Start `paid` with the rows of all runs of the unfinished payout, and compare them from the previous run's start. That needs a bound for a payout that is resumed weeks later, and must still report each payment only once.

**Test.** `known_issue_rerun_omits_a_repetition_of_a_paid_row`, in which the repetition lies between the runs.
