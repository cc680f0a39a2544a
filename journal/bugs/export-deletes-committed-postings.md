# The postings export deleted or skipped committed rows

- **Found by** a model tester that tried other systems' bug reports.
- **Symptom.** With `>> FILE 2>&1`, or with two exports on one file, a restart cut off committed rows. After a rotation, the cursor advanced while the rows went to a deleted file. Every run exited with 0.
- **Cause.** The export counted only its own bytes, truncated to that count at each start, and never looked at the file's name again.
- **Fix.** A start truncates only what no program has made durable: a part of a row, or the zeros of a power loss. It compares the other bytes beyond the cursor with the rows that it reads again, and fails if they differ. Each write and each commit checks the length, and that the path still names the file. An output that is also the standard error is refused.
- **Rejected.** Parsing the tail cannot tell two guardians' exports apart. A hash of the pending rows, written ahead, cannot verify a partial write. A flag for a clean exit does not cover a killed `--follow`.
- **A regression, found by a model tester of the fix.** It opened the output again for writing, which fails if another user opened it, as under `sudo`. It now writes through the inherited descriptor.
- **A second regression,** found by reading. It did not start if it could append to `>> FILE` but not read it. It now needs to read only if there are bytes beyond the cursor, and otherwise omits the check of the last line break. Truncating those bytes unread, as 0.4.0 did, is the original bug. Test: `an_export_appends_to_an_output_that_it_may_not_read`.
- **The rest of it,** found by a model tester of that fix. It still had to search the output's directory. It now reads the path from the descriptor's link, and detects a rename by that link if it may not look the path up. Test: `an_export_appends_to_an_output_in_a_directory_that_it_may_not_search`.
- **A third regression,** found by a model tester of that fix. In such a directory, the export wrote to a deleted output and advanced its cursor, because the link read `PATH (deleted)` both times. The output must now have a link count above 0. The same test has this case.
- **Cost.** After an interrupted write, an unreadable output needs the named manual truncation. Two `stat` calls per batch. A new customer between a crash and the restart [needed it too](export-rejects-its-uncommitted-rows.md). The cursor file keeps version 1.
- **Tests.** `an_export_deletes_nothing_that_another_program_wrote`, `a_following_export_commits_nothing_after_its_output_has_changed` and `a_restart_keeps_its_uncommitted_rows_and_replaces_the_zeros_of_a_power_loss`.
