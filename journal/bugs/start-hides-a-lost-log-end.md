# One start hid the lost end of a log from a recovery

**Found by** a model tester of the operator's tools.

**Symptom.** A validator's log lost its end, two others lost their disks, and the fourth was stale. If the damaged validator had been started once, a recovery dropped finalized payments without a refusal. Without that start, step 2 refused.

**Cause.** The start removed both pieces of evidence. It rewrote `watermark`, so the source counted only as recovering, for which any intact source that reaches its readable end answers. It also moved the history's latest rows to `*.cut-rows`, which supplied headers but claimed no block.

**Fix.** A log that records a signer state as lost through damage counts as truncated by an unknown amount, until its node has recovered. Cut rows claim their blocks like other rows. Both read only what 0.4.0 already stores.
Saving the old watermark would give an exact bound, but needs a new file, and would not help a disk that an earlier build has started.

**Cost.** With such a source, step 2 needs intact logs of over 1/3 of the stake, or `--accept-height`, even if the lost end was short.

**Tests.** `a_log_still_counts_as_truncated_after_a_start` and `the_rows_that_a_start_has_cut_still_show_finalized_blocks`.

## Without a watermark

**Found by** a model tester of this fix.

**Symptom.** If `watermark` was lost together with the log's end or all its segments, one start still erased the evidence, and a recovery dropped a finalized payment. In the first case the validator also kept an outdated signer state.

**Cause.** Only the log's own files could show damage, although the history had rows of the lost blocks. This entry had wrongly called the case a stale disk.

**Fix.** A row has its proposal's location only once that record is synced. So a valid row with a location, above the log's highest height, is damage: the signer state is lost, and the cut rows are saved. It also detects an older copy of `log/` beside a current history.
The height alone would not do, because a backfill stores rows that were never logged, and a block can be finalized before its record is synced.

**Cost.** A start reads the length of one `rows` file, and up to 16,384 rows above the log.

**Not covered.** If no block of the lost end has a row, nothing shows the loss, and the disk is a [stale one](../../docs/consensus.md#restart). A power loss can leave an intact log without a readable watermark too.

**Test.** `a_start_detects_a_log_that_ends_below_its_history`.

**A regression of that fix,** found by a model tester of it: every start of a gateway read all rows of its history, 0.94 GB per day of retention, because its log has no block at which the search could end. The first fix exempted gateways, and missed a sealed archive whose last snapshot is at its last block, and whose log therefore has none.
The search now reads the lowest and the highest 8,192 rows above the log, on every kind of node. It misses a loss only if both ranges have no logged row, as between two long backfills without any later finalized block. A bound at the snapshot's height would miss a log that is lost right after a snapshot. The test is `a_log_without_blocks_opens_with_a_bounded_search_of_the_history`: 16 MB of rows cost about 2 MB of reads.

## With earlier damage

**Found by** a model reader of the second fix, as a lead. It was reproduced on data directories that a test writes, not on real processes.

**Symptom.** A log had lost its end, its `watermark` was as old, and one byte of an earlier payload had changed. A start kept the outdated signer state, and the source then counted as complete. A recovery from it and an older source ended at height 12 of 20 without a refusal.

**Cause.** The search yielded to any other new damage, since a damaged batch also leaves a row above the readable log, and must not cost a later signer state. That start then raised the new segment's `prior_height` above the rows, so no later one searched them.

**Fix.** The search always runs. Beside other damage, a row counts only if its proposal's location is at or after the end of the last valid batch, which no damage before the signer state explains.

**Cost.** A start with new damage reads the same rows as any other.

**Test.** `earlier_damage_does_not_hide_that_a_log_ends_below_its_history`, which also shows that the damage alone still keeps the state.

## Without a start

**Found by** a model tester of the third fix, as a lead. It was reproduced on data directories that a test writes.

**Symptom.** A log had lost its end, its `watermark` was as old, and the node was never started again. A recovery took that log as complete, and ended at height 12 of 20 without a refusal.

**Cause.** Only a start searched the rows. The recovery reads a source without opening it.

**Fix.** The recovery runs the same search, for a row above the log's highest height whose proposal lies beyond the log's last record and its watermark. Such a log counts as truncated by any number of blocks.

**Cost.** Up to 16,384 more rows are read per source.

**Test.** `a_recovery_detects_a_log_that_ends_below_its_history_without_a_start`.

**A regression of that fix,** found by a model tester of it: the search began at the last segment's `prior_height`. Release 0.4.0 replaces a deleted log by one in which that is 0, so the old log's rows made a recovery refuse such an archive. The test is `rows_of_a_replaced_log_do_not_make_the_new_one_truncated`.

**Not covered,** by a model tester's reading: an abandoned proposal at a greater height hides a lost end below that height from both searches.
