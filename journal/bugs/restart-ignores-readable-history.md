# A restart gives up blocks that the history can still read (partly fixed)

**Found by** a model tester of the restart procedure.

**Symptom.** One bit of a proposal's record changes outside its payload, in the only log. The validator still serves that block, but the restart procedure reports a hole, and `--truncate-log` deletes every later block.

**Cause.** An export and a start replay only the log, whose scan drops the whole batch. The history reads the intact payload by offset.

**Fix.** Before it opens the log, the procedure visits the history's rows above the snapshot whose proposal the scan lacks. The row locates the record, and the record's CRC determines one changed byte outside the payload. That byte is written back only if the record then has a valid CRC, the row's height and block id, and a payload that matches its header.

**Rejected by reading.** A record cannot be rebuilt from the history, which has no leader's signature. An appended copy would not help either: a replay keeps only `MAX_UNLINKED_STORED_BLOCKS` blocks that precede their parent.

**Cost.** One more scan of the log and a read of the rows above the snapshot, in `recover` only. No format changes. Wider damage within the signature or the proofs passes for one byte about once in 30,000 records; the block is then still right, but its signature or proofs are not.

**Open.** The hole remains if several bytes of the record changed, or if the damage is in the batch's frame or in a confirmation or signer state of the same batch. The refusal and the manual ask for a backup of the directory, and the truncation needs an explicit slot.

**Tests.** `one_changed_byte_outside_the_payload_of_a_proposal_loses_no_block`, whose first case was the expected failure before the fix, and `every_change_of_one_byte_before_the_payload_is_located`. `known_issue_a_restart_does_not_fill_a_log_hole_from_the_history` now changes two bytes, the truncation test changes whole block ids, and `damage_log` also changes the batch's frame, so that their damage stays uncorrectable.

**Later.** Commit 44ff3f45 ("Delete the restart procedure that kept the chain id") ended the expected failure `known_issue_a_restart_does_not_fill_a_log_hole_from_the_history`.
