# A refused payout left the previous one's result file

**Found** by a model tester of the commands. `--id february` stopped at matching rows, and the result file still had January's `paid` rows.

**Cause.** Only a payout with a journal wrote results, because a result file without one stops the next run.

**Fix.** The refusal carries its matches, and the run writes them. A result file in which no row was signed or is running stops no run. Starting a journal instead was rejected, because that would turn off the check for another machine's result file.

The first fix covered only matches, and another model tester kept the old file with missing funds or a repeated row. Now any failure after the file is parsed replaces an existing result file. Its rows are `unresolved`, because the search may not have finished.

**Cost.** Release 0.4.0 refuses to run beside such a result file until it is removed.

**Open.** A file that cannot be parsed, or a failed connection, leaves the old result file, because the run has no rows to write. `test_known_issue_unparsable_payout_keeps_the_earlier_result_file` is expected to fail.

**Tests.** `first_run_that_stops_at_matching_rows_replaces_the_result_file`, `refused_first_run_replaces_the_result_file_of_an_earlier_payout`.
