# After a recovery, a payout's rerun misjudges inherited holds

**Found by** a model tester of the clients. It is open.

**Symptoms.** A payout is killed, the chain is recovered without a loss, and the payout runs again with `--old-archive`.

- A hold of the old chain has a paid row's recipient and amount but another reference, and is captured on the successor. The rerun reports "May be paid twice" with "a reference that is pruned", and fails once. The archive has that reference. [The comparison across a recovery](rerun-omits-double-payment.md#two-gaps-in-that-fix) introduced this, and no release had it.
- A hold with a paid row's reference, placed between the kill and the recovery, is still live. The rerun neither reports it nor warns.

Both affect only the report on rows that are already paid, and cause no payment.

**Cause.** `read_hold_record` asks only the searched chain, and takes `is_before_genesis` for an unknown reference, which matches any row. By reading, every other search of a successor does so too.
`search_chains` drops live holds, because the next chain lists them. There, such a hold has no record and so height 0, and `list_new_payments` drops it too.

**Proposed fix, not tried.** Let `read_hold_record` read and prove a record before the genesis on the predecessor, and keep the unknown reference if no archive supplies it. Give such a live hold its `earlier_position`, and let `check_earlier_runs` filter it by the cutoff instead of the height.
It was found shortly before the final checks. That lookup also decides which rows `--skip-paid` counts as paid and which are sent, so the change needs a tester.

**Tests.** `known_issue_rerun_after_a_recovery_reports_an_unrelated_capture`, `known_issue_rerun_after_a_recovery_omits_a_live_hold`.
