# An archive's replay stopped at a block that it had repaired

- **Found by** a model tester of the operator's tools.
- **Symptom.** An archive repaired damage in its log, and later lost both snapshots. Without a source it stayed at height 0, and a restore offered only `--accept-height 0`.
- **Cause.** A repair writes to the history, and the replay read only the log.
- **Fix.** At a gap in the log, the replay and the restore read the block from the history. Appending repairs to the log would have needed a replay in several passes.
- **Cost.** None.
- **Test.** `a_replay_from_the_genesis_reads_a_repaired_block_from_the_history`. With the earlier binary, the restore offered height 0.
