# A restart erased a log that ended below its snapshot

**Found by** a model tester of the restart procedure.

**Symptom.** The only survivor's log had lost the blocks above its newest snapshot. Its export held no block, and the remedy was to empty its directory, with the whole chain.

**Cause.** The export read the log only from that snapshot on, found no certificate there, and fell back to genesis.

**Fix.** It then reads the log from the older snapshot or from genesis, without changing it. `--truncate-log` moves the snapshots above its slot to `abandoned-snapshots/`. The last remedy is to move a directory away, not to empty it.

**Cost.** Such an export reads more of the log. The blocks between the log's end and the snapshot are given up, with `--accept-slot`.

**Open.** If a segment's header and its first batch are both destroyed, none of its blocks is read, because the salt of its batch checksums is lost. A later batch could supply the salt, but a payload can imitate one. I did not attempt that.

**Tests.** `a_log_that_ends_below_its_snapshot_keeps_its_blocks`, which fails without the second read, and `known_issue_a_damaged_header_and_first_batch_hide_the_whole_segment`.
