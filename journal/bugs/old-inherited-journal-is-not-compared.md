# A payout's journal that release 0.4.0 has inherited was never compared

**Closed.** [Payment ids](../payment-clients.md) replaced the code that this page describes, including what it calls open. `reruns_after_recoveries_pay_exactly_the_lost_ids` tests the replacement.

**Found by** a model tester of the clients.

**Symptom.** A payout of 0.4.0 is killed, another program repeats two paid rows, and the chain is recovered. Release 0.4.0 then inherits the journal, with `payout --dry-run`. After the upgrade, the rerun succeeds without a report or a warning. If the new release inherits that journal, it reports both rows.

**Cause.** That `inherited` record has no compared height, so `check_earlier_runs` had no start for its search, and returned no rows.

**Fix.** `inherited` has the fields of 0.4.0 again, and the position is a record of its own, `inherited_comparison`. A run that finds the first without the second builds it from the ended chain's journal, which remains in the state directory. So one path serves a new journal, one of 0.4.0, and a kill between the two records. If the ended chain's journal is gone, each run warns until the payout is complete. A run's skipped rows have their own record, `skipped`.

**Open.** If 0.4.0 has also sent rows on the successor, that chain is compared only from the start of its last run, without a warning. A model tester of this fix showed that with the real 0.4.0. Its rows may be confirmed against earlier payments, so a fix needs a position per group of rows, which was not tried. The expected failure is `known_issue_run_of_release_0_4_0_on_the_successor_hides_a_repetition`.

**Tests.** `journal_inherited_by_release_0_4_0_is_compared` and `journal_inherited_by_release_0_4_0_warns_without_the_ended_chains_journal` remove the second record from a new journal. The first was also run once with the program of 0.4.0 for the interrupted payout and the dry run. It then failed without the fix, and passed with it.
