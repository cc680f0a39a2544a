# An outage of the old archive ended a payout's comparison for good

**Found by** a model tester of the clients.

**Symptom.** A payout is killed, another program repeats a paid row, and the chain is recovered. The old archive stops during the first rerun, which warns that the paid rows "were not compared", pays nothing and fails. With the archive restarted, the same command succeeds without a report or a warning.

**Cause.** `check_earlier_runs` turned every error of `search_chains` into a warning. It then journaled `compared`, which also cleared the cutoff on the earlier chain.

**Fix.** The comparison with the earlier chains is separate state, and only `compared_earlier_chains` ends it, after a successful search. It covers only the inherited rows, because a row that is paid on the successor meanwhile may be confirmed against a payment of the old chain.

**Rejected.** Clearing the cutoff once a run has passed its checks, or is complete, loses the report whenever no unpaid row needs the archive. Failing on the error would block a payout whose archive lacks those blocks for good.

**Cost.** While the archive lacks those blocks, every run of that payout asks it and warns.

**Limits,** by reading. A completion ends the comparison on the successor, so an inherited hold that is captured after it, and before the archive returns, is not reported. [A second recovery](second-recovery-ends-postponed-comparison.md) can end the open comparison, or repeat a report.

**Tests.** `run_that_fails_in_an_archive_outage_leaves_the_comparison_to_the_next`, `run_that_completes_without_the_archive_leaves_the_comparison_to_the_next`.
