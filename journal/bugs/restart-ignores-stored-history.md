# A restart ignored the history beyond a damaged log

**Found by** a model tester of the operator's tools.

**Symptom.** The most advanced survivor's log had lost its end, or one bit of a segment header. `apply` gave up finalized blocks without `--accept-slot`, and left them in that survivor's history.
After a snapshot install it served them as finalized until its backfill halted it. After a replay it exited at every start with `storage failed: block at height …`.

**Cause.** `export` and `apply` read only the snapshots and the log. The history was once durable only at a snapshot, but is now also at each volume's end. And a scan skipped a whole segment whose header was damaged, because the header has the salt of the batch checksums.

**Fix.**

- An export names the last valid row of its history. If the plan lacks that block, `apply` needs `--accept-slot`. It then deletes the rows above the plan's certified block, and those that contradict its ancestors, before it stores the signer state. Refusing the disk instead would cost its older blocks.
- A scan derives an equivalent salt from the segment's first batch, which has only a safety state, so no payload can imitate it. The segment stays damaged, and none of its safety states counts. A segment that an earlier build skipped stays skipped, since a restart may have abandoned its blocks.
- A validator that missed the restart compares a snapshot with its history's last row too, and halts instead of installing it.

My first version compared slots only, and asked for `--accept-slot` although the history's last block was one of the plan's uncertified blocks.

**Cost.** Exports have a new field. Every `apply` deletes `time-descents`, which is rebuilt. If the first batch is damaged too, the segment's records are still unreadable.

**Tests.** `history_beyond_the_end_of_a_log_is_given_up_explicitly_and_deleted`, `a_later_restart_deletes_the_history_that_an_earlier_one_abandoned`, `a_damaged_segment_header_loses_no_block` and `a_validator_that_missed_a_restart_installs_no_snapshot_above_its_abandoned_history`, which fail with the earlier program, and `a_damaged_segment_header_costs_the_safety_state_and_no_record`.
