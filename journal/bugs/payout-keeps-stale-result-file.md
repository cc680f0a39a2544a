# A refused payout left the previous one's result file

**Found** by a model tester of the commands. `--id february` stopped at matching rows, and the result file still had January's `paid` rows.

**Cause.** Only a payout with a journal wrote results, because a result file without one stops the next run.

**Fix.** The refusal carries its matches, and the run writes them. A result file in which no row was signed or is running stops no run. Starting a journal instead was rejected, because that would turn off the check for another machine's result file.

The first fix covered only matches, and another model tester kept the old file with missing funds or a repeated row. Now any failure after the file is parsed replaces an existing result file. Its rows are `unresolved`, because the search may not have finished.

**Cost.** Release 0.4.0 refuses to run beside such a result file until it is removed.

A file that could not be read or parsed, or a failed connection, still left it, because the run had no rows to write. It now writes one `unresolved` row without terms. A file without rows would pass a check that every row is paid, and a removed one would lose its permissions.
The chain may be unknown, so the file is kept if the `--id` has a journal on any chain. It is also kept if the key file is unreadable, because journals are named by the payer. A warning then says so.

**Tests.** `first_run_that_stops_at_matching_rows_replaces_the_result_file`, `refused_first_run_replaces_the_result_file_of_an_earlier_payout`, `failure_before_the_journal_replaces_only_the_result_file_of_another_payout`.
