# A payout's rerun did not report the repetition of an earlier run's row

**Found by** a model tester of payouts.

**Symptom.** A payout of 50 single transfers was killed at its tenth submission and run again. `mesa transfer` repeated the first row, just before the kill or during the second run. That run exited with 0 and named no line.

**Cause.** A run compared only the rows that it had paid itself. It compared the previous run's rows once, and dropped each payment after the last paid slot, because it may be next month's.

**Fix.** Every search compares all rows that the payout has paid since it was last complete. A `compared` record then journals the search's proven height, and the next search starts there, in this run or the next. So the searches cover one interval without a gap.
A payment between two runs counts for five days after the last paid row, which is also how long a list is recognized without its references. A payment that the nodes show above the proven height can be reported twice, which was preferred to dropping it.

**Cost.** One more sync of the journal per round. Release 0.4.0 refuses a journal with that record. An unknown field in `decisions` would avoid this, but that record holds every confirmed row, so writing it per round takes quadratic space.

**Tests.** `repetition_between_two_runs_is_reported_once`, `repetition_during_the_third_run_is_reported_once`. `repetition_counts_until_five_days_after_the_last_paid_row` covers only the bound's arithmetic, because a test cannot advance proven slots by five days.

## Two gaps in that fix

**Found by** a model tester of it.

| Symptom | Cause | Fix | Test |
| --- | --- | --- | --- |
| After a disaster recovery, the rerun compared no inherited row, and did not warn | The successor's journal had no compared height | The `inherited_comparison` record has that position, and the number of rows that a complete run had paid. The rerun searches the archive from there, and the whole successor | `unfinished_payout_reports_the_repetitions_on_both_chains_once` |
| A rerun on a pruned node warned and failed. The next one, on an archive, reported nothing | The first had journaled the skipped blocks as compared | Only a run that passes its checks does so | `failed_run_on_a_pruned_node_leaves_the_comparison_to_the_next` |

**Limits.** The first run after a recovery applies no bound of five days, because slots of two chains are not comparable, so it may report a later, intended payment once. If the archive cannot serve the search, the run warns and continues.

## Retained blocks after a pruned one

**Symptom.** A rerun whose last compared block was pruned warned, and also omitted a repetition in a retained block.

**Cause.** It skipped all blocks up to its own start, because a node may prune its first retained block during a search, which would have failed the run.

**Fix.** The run finds the first retained height by bisection, and searches from there. If that is pruned meanwhile, it starts again, at most twice. After any other error it warns and continues, as before.
A report fails the run, and the next may list an archive. So `compared_range` journals only the searched heights, which keeps the report from repeating and leaves the pruned blocks open.

**Cost.** One header request per doubling of the blocks since the stop.

**Test.** `rerun_after_pruning_reports_a_retained_repetition_once`. No test prunes during the search.
