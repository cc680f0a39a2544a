# A damaged row failed the pages of the intact blocks below it

- **Found by** CI, in which `a_truncated_or_deleted_file_is_found_at_start` failed once.
- **Symptom.** A page of an account's history up to height 80 failed with `history_unavailable` for height 81, while the store reported a complete history.
- **Cause.** A page's end is the first ordinal of the next height, which `count_receipts_before` read from that height's row. After a restart, a volume can hold blocks above the snapshot. Their damage is not in the health, because the replay rewrites them. The test's pages failed when they outran that replay.
- **Fix.** If that row is damaged, the bound comes from the end of the preceding row.
- **Wrong guess.** We first suspected a read that marks a row as damaged after its repair. That race only causes a second repair, because a mark fails no read.
- **Cost.** None on an intact volume.
- **Test.** `a_damaged_row_above_the_confirmed_height_fails_no_page` fails without the fix in every run, with CI's error.
