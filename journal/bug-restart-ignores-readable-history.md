# A restart gives up blocks that the history can still read (open)

**Found by** a model tester of the restart procedure.

**Symptom.** One bit of a proposal's record changes outside its payload, in the only log. The validator still serves that block, but the restart procedure reports a hole, and `--truncate-log` deletes every later block.

**Cause.** An export and a start replay only the log, whose scan drops the whole batch. The history reads the intact payload by offset.

**State.** Not fixed, and no fix was attempted: the history has no proposal to put back, so both the export and the replay would have to take blocks from it. The refusal and the manual now ask for a backup of the directory, and the truncation needs an explicit slot.

**Test.** `known_issue_a_restart_does_not_fill_a_log_hole_from_the_history`.
