# One start hid the lost end of a log from a recovery

**Found by** a model tester of the operator's tools.

**Symptom.** A validator's log lost its end, two others lost their disks, and the fourth was stale. If the damaged validator had been started once, a recovery dropped finalized payments without a refusal. Without that start, step 2 refused.

**Cause.** The start removed both pieces of evidence. It rewrote `watermark`, so the source counted only as recovering, for which any intact source that reaches its readable end answers. It also moved the history's latest rows to `*.cut-rows`, which supplied headers but claimed no block.

**Fix.** A log that records a signer state as lost through damage counts as truncated by an unknown amount, until its node has recovered. Cut rows claim their blocks like other rows. Both read only what 0.4.0 already stores.
Saving the old watermark would give an exact bound, but needs a new file, and would not help a disk that an earlier build has started.

**Cost.** With such a source, step 2 needs intact logs of over 1/3 of the stake, or `--accept-height`, even if the lost end was short.

**Not covered.** If `watermark` is lost together with a log's end that reads as unwritten, the start finds no damage, and the disk is a [stale one](../../docs/consensus.md#restart).

**Tests.** `a_log_still_counts_as_truncated_after_a_start` and `the_rows_that_a_start_has_cut_still_show_finalized_blocks`.
