# A trim did not free backfilled blocks

- **Found by** a model tester of storage.
- **Symptom.** A validator trimmed a volume to 1 MiB, backfilled it without a retention, and got the retention back. The second trim left 58 of 67 MiB.
- **Cause.** A backfill appends to `data`, and a trim freed only a prefix of that file.
- **Fix.** A trim collects the ranges of the rows that it frees, drops each range that a remaining row overlaps, frees and syncs the rows, and only then frees the ranges.
  In the other order, a start after a crash would take the rows for a repair and keep them without their data.
- **Limits.** After a crash between the two steps, the ranges stay until the whole volume expires. A disk without room for the trim's records gets only the prefix back.
- **Cost.** A trim reads the rows that it frees, and all later rows if a repair or a backfill wrote one of them. No format changes.
- **Test.** `a_second_trim_frees_the_backfilled_blocks_and_no_kept_one`. Without the ranges, 684,032 of 733,184 backfilled bytes remain.
