# Pruning deleted blocks above the newest snapshot

**Found by** a model tester of storage.

**Symptom.** With a retention below the distance between snapshots, a validator that had been down could neither replay nor sync. One lost disk then halted the ledger for good.

**Cause.** The older snapshot bounded only the pruning of the log, but peers are served through the rows of the volumes.

**Fix.** It bounds the volumes too, and nothing is pruned unless a snapshot has a valid sidecar. Pruning also waits for a running backfill, whose volume it could remove.

**Cost.** A short retention keeps up to two snapshot intervals.

**Tests.** `history::pruning_stops_at_the_older_snapshot`, and the seeded tests in `crates/storage/tests/store/serving.rs` and `crates/cli/tests/recovery/catch_up.rs`.
Four older tests pruned without any snapshot, and now write one.
