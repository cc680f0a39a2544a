# Receipts that every validator stored wrongly were served and never repaired

- **Found by** a model tester of halts and shared bugs, with `store:unhashed-code`.
- **Symptom.** After a restart on the corrected build, the payments' records failed for good. `getReceiptProof` and `getRawBlocks` sent a wrong code, the archive stopped before the block, and a new disk stayed `repairing`.
- **Cause.** The checksums were computed after the bug, and only a replay recomputes receipts. A snapshot above the block ended that possibility. The archive also demanded right receipts from its sources, although it computes its own.
- **Fix.** Receipts that lack their block's `receipts_hash` are damage: in block reads, in the scrub and in an index rebuild. Before a snapshot is published, the receipts since the last one are read back and hashed, and a mismatch discards the snapshot. So a restart replays the block, which replaces the stored receipts. An archive follows with `omitReceipts`, which reads no receipts.
- **Rejected.** Hashing on the history thread before the write: it misses a bug in the write itself, and delays finalization. Stopping the store on a mismatch: a shared bug would halt a ledger whose votes are right.
- **Costs.** Every receipt is read and hashed once more, at low priority before each snapshot, and in each read of a whole block. I did not measure it at high rates.
- **Later.** Wrong receipts that an earlier build left below all snapshots got [their own repair](wrong-receipts-below-snapshots.md).
- **Test.** `receipts_that_every_validator_stored_wrongly_are_never_sent_and_are_recomputed`.
