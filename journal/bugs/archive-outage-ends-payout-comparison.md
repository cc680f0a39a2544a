# An outage of the old archive ends a payout's comparison for good

**Found by** a model tester of the clients. It is open.

**Symptom.** A payout is killed, another program repeats a paid row, and the chain is recovered. The old archive stops during the first rerun, which warns that the paid rows "were not compared", pays nothing and fails. With the archive restarted, the same command succeeds without a report or a warning.

**Cause.** `check_earlier_runs` turns every error of `search_chains` into a warning. `check_paid_rows` then journals `compared`, which clears `earlier_compared_cutoff` before the run is known to continue. [The branch for a pruned node](rerun-omits-double-payment.md#two-gaps-in-that-fix) defers that record, and this one does not.

**Proposed fix, not tried.** Keep the cutoff apart from the successor's compared height, and clear it only after a successful search of the archive, or once a run has passed its checks.
Reusing the pruned node's branch is shorter, but by reading it skips the successor's blocks up to the run's checkpoint, which can be compared. Failing on the error would block a payout whose archive lacks those blocks for good. It was found shortly before the final checks, too late to test a change of the journal's records.

**Test.** `known_issue_archive_outage_ends_the_comparison_of_paid_rows`.
