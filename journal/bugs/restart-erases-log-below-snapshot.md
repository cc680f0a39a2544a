# A restart erased a log that ended below its snapshot

**Found by** a model tester of the restart procedure.

**Symptom.** The only survivor's log had lost the blocks above its newest snapshot. Its export held no block, and the remedy was to empty its directory, with the whole chain.

**Cause.** The export read the log only from that snapshot on, found no certificate there, and fell back to genesis.

**Fix.** It then reads the log from the older snapshot or from genesis, without changing it. `--truncate-log` moves the snapshots above its slot to `abandoned-snapshots/`. The last remedy is to move a directory away, not to empty it.

**Cost.** Such an export reads more of the log. The blocks between the log's end and the snapshot are given up, with `--accept-slot`.

**A destroyed first sector.** It holds both sources of the salt of the segment's batch checksums, so no batch was readable. Any later frame determines the salt, but a payload can imitate one. The procedure now starts at a record whose offset the history has, follows valid records to their padding, and takes the frame of the next sector if the batch after it agrees. It writes a new first batch with that salt, so every later scan reads the segment. The signer state stays lost. No format changes.

**Open.** A start does not recover the salt, and neither does the procedure if no history row refers to the segment. The blocks in the destroyed sector stay lost, so without a snapshot above them or another export, the later ones are still given up.

**Tests.** `a_log_that_ends_below_its_snapshot_keeps_its_blocks`, which fails without the second read, `a_destroyed_first_sector_loses_no_block_above_the_snapshot` and `a_batch_in_the_payload_of_a_damaged_record_is_not_selected`. `known_issue_a_damaged_header_and_first_batch_hide_the_whole_segment` shows the case without a history. `a_later_restart_deletes_the_history_that_an_earlier_one_abandoned` needs an unreadable segment, and now destroys every batch frame.

**Later.** Commit 3908ad77 ("Harden, test and document the disaster recovery") ended the expected failure `known_issue_a_damaged_header_and_first_batch_hide_the_whole_segment`.
