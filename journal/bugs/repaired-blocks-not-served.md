# Repaired blocks were announced to peers and never sent

**Found by** a model tester of storage.

**Symptom.** After one validator repaired blocks above its newest snapshot and another lost its disk, the others installed that snapshot and stayed at its height.

**Cause.** A repair wrote a row without the location of the proposal, although the log still had it. So did a block that was finalized before it was logged.

**Fix.** A repair keeps the location if the record is intact. That is not enough, because a damaged row has none, so the log also indexes every finalized block above the older snapshot by height.
If the proposal itself is lost, the repair requests a snapshot.

The first version of the seeded test passed without the index: its snapshots were 30 blocks apart, and the last 32 finalized blocks are served from memory.

**Cost.** About 200 bytes of memory per block since the older snapshot.

**Tests.** `crates/storage/tests/store/serving.rs`, and `catch_up::a_validator_at_any_height_reaches_the_tip_of_a_stalled_ledger_from_one_peer` on real processes.
