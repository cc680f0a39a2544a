# A restart emptied a log whose hole no other export reached

**Found by** the author of the [fix for a hole that another export fills](restart-loses-blocks-above-hole.md).

**Symptom.** One survivor lagged, and the other had a damaged block above the first one's tip. `apply` asked to empty the damaged directory, with the intact blocks below the hole and the history that only it had.

**Cause.** Every start reads the certificates above the hole, and the history may have those blocks, so that disk cannot resume from a lower slot. Nothing could remove them.

**Fix.** The refusal now names `recover export --truncate-log`. It invalidates the log's records above its last hole, shortens the history to it, and declares the signer state lost. A log without a certified block above a hole is left alone.
The blocks above the hole are lost, [even if the history has the missing one](restart-ignores-readable-history.md). The option has since [got a slot](repeated-truncation-deletes-held-blocks.md).

- My first version cut the segment file. But a validator that catches up logs low blocks after high ones, and the history refers to their payloads by offset. Overwriting only the frames of the higher records leaves a log with ordinary damage, which every reader handles.
- Truncating in `apply` would change a disk on the word of exports that may be incomplete.

**Cost.** No format changes. The shortened volume's index is rebuilt, and the log's space is freed only by pruning.

**Tests.** `a_truncated_log_keeps_the_blocks_below_a_hole_that_no_other_export_reaches` on real processes, and `a_truncation_keeps_exactly_the_lower_records_and_history`. The test of the plan was an expected failure before.
