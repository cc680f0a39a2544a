# After a recovery, a payout's rerun misjudged inherited holds

**Found by** a model tester of the clients.

**Symptoms.** A payout is killed, the chain is recovered without a loss, and the payout runs again with `--old-archive`.

- A hold of the old chain has a paid row's recipient and amount but another reference, and is captured on the successor. The rerun reports "May be paid twice" with "a reference that is pruned", and fails once. The archive has that reference. [The comparison across a recovery](rerun-omits-double-payment.md#two-gaps-in-that-fix) introduced this, and no release had it.
- A hold with a paid row's reference, placed between the kill and the recovery, is still live. The rerun neither reports it nor warns.

Both affect only the report on rows that are already paid, and cause no payment.

**Cause.** `read_hold_record` asks only the searched chain, and takes `is_before_genesis` for an unknown reference, which matches any row.
`search_chains` dropped live holds, because the next chain lists them. There, such a hold has no record and so height 0, and `list_new_payments` dropped it too.

**Fix.** Before paid rows are compared, `restore_hold_references` gives each capture with an unknown reference the one that an old archive proves. Without that proof, the capture still matches any reference.
`search_chains` keeps the holds that were live at their chain's end, with their positions. Those after the cutoff count if the successor still lists them.

**Rejected.** Reading the archive in `read_hold_record`, as first proposed, would also change which rows are sent or skipped, and would make every round of a payout with ids wait for the archive. So an inherited hold still stops an unpaid row with any reference, as the manual says.

**Cost.** One lookup and one proof on the archive per such capture.

**Tests.** `rerun_after_a_recovery_reports_no_unrelated_capture`, `rerun_after_a_recovery_reports_a_capture_with_the_reference_of_its_hold`, `rerun_after_a_recovery_reports_a_live_hold` and `rerun_after_a_recovery_reports_neither_a_confirmed_hold_nor_the_capture_of_another_id` fail without the fix. `rerun_after_a_recovery_reports_no_voided_hold` guards against a false report.
