# The queue never opened after a recovery from a snapshot

- **Found by** a model tester of the payment queue.
- **Symptom.** The predecessor ended at a snapshot, and its archive lacked the last block. Opening a queue on the successor failed with `history is unavailable`.
- **Cause.** The archive searched only stored blocks for `lastConfirmed`, and served none. The queue took height 0, and looked up every transaction of its store in the missing blocks.
- **Fix.** If the search reaches a missing block at or below the loaded snapshot, the proof starts at the snapshot's block, with the finality in its sidecar. Clients already accept a confirmation that names the block as its root.
- **Cost.** None.
- **Test.** `a_sealed_archive_without_its_last_block_proves_the_finality_of_its_snapshot`.
