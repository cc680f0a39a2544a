# A validator behind a stalled ledger never asked for a snapshot

**Found by** a model tester of storage.

**Symptom.** After kills alone, a validator replayed tens of thousands of compacted blocks at a falling rate, and the ledger stayed down.

**Cause.** The lag was bounded by the slot of the highest confirmation. A stalled network may send only a certificate of ACKs, and compacted blocks carry no confirmation.

**Fix.** The highest certificate bounds the lag. Three requests that expire or are refused as pruned also ask for a snapshot, whatever the peers announce.
Only a block above the highest fetched one resets that count: a peer with an empty disk restarts the catch-up, which links the same blocks again.

**Cost.** More requests for snapshots. One is still installed only if that is faster than the measured replay.

**Tests.** `crates/consensus/tests/catch_up.rs`, and `catch_up::a_validator_at_any_height_reaches_the_tip_of_a_stalled_ledger_from_one_peer` on real processes.
