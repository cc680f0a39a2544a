# A payout's journal that release 0.4.0 has inherited is never compared

**Found by** a model tester of the clients. It is open.

**Symptom.** A payout of 0.4.0 is killed, another program repeats two paid rows, and the chain is recovered. Release 0.4.0 then inherits the journal, with `payout --dry-run`. After the upgrade, the rerun succeeds without a report or a warning. If the new release inherits that journal, it reports both rows.

**Cause.** That `inherited` record has neither `comparison` nor `end_height`, so `check_earlier_runs` has no start for its search, and returns no rows.

**Proposed fix, not tried.** Rebuild `comparison` with `restore_comparison` from the predecessor's journal, which remains in the state directory, and warn if that is gone. A warning for every such record would also hit payouts that were complete before the recovery, because the record does not distinguish them.

**Test.** `known_issue_journal_inherited_by_release_0_4_0_is_never_compared`. It removes `comparison` from a new journal, and does not run 0.4.0.
