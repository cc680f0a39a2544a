# A refused payout left the previous one's result file

**Found** by a model tester of the commands. `--id february` stopped at matching rows, and the result file still had January's `paid` rows.

**Cause.** Only a payout with a journal wrote results, because a result file without one stops the next run.

**Fix.** The refusal carries its matches, and the run writes them. A result file in which no row was signed or is running stops no run. Starting a journal instead was rejected, because that would turn off the check for another machine's result file.

**Test.** `first_run_that_stops_at_matching_rows_replaces_the_result_file`.
