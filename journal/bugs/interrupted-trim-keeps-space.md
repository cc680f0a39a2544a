# An interrupted trim did not free backfilled blocks

- **Found by** reading an [earlier fix](trim-keeps-backfilled-blocks.md), and reproduced on the files that such a crash leaves.
- **Symptom.** After a crash between freeing the rows and freeing their data, 684,032 of 733,184 backfilled bytes stay allocated until the volume expires. No answer is wrong.
- **Cause.** Only the freed rows named those ranges of `data`.
- **Fixes rejected by reading.** Each risks stored blocks to regain space.
  - Freeing the data first lets a start take the remaining rows for a repair, and keep them without their data.
  - A file that lists the ranges is a new format, which 0.3.0 would leave [outdated](outdated-trim-record.md).
  - Freeing every range that no kept row names makes each start read all rows, and deletes the data of a row that is only temporarily unreadable.
- **Fix.** A start takes the rows for a repair only if the first or the last freed row is valid. So a trim zeroes those two, frees the data, and then frees the rows. A start repeats it for the rows that remain. A crash can leak the data of those two blocks.
- **Test.** `a_start_completes_an_interrupted_trim_of_backfilled_blocks` crashes after each operation of a trim. It replaces the expected failure, which built a state that no crash leaves any more.
