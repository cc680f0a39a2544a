# Wrong receipts below every snapshot were not recomputed

- **Found by** a model that added the check of stored receipts.
- **Symptom.** If an earlier build had stored wrong receipts on every validator and published snapshots above them, their block was refused and the validators stayed `repairing`.
- **Cause.** Only a replay recomputes receipts, and it started at a snapshot.
- **Fix.** A background thread takes the receipts from a listed archive, or else replays the stored blocks from the genesis. Either way they must have the confirmed `receipts_hash`, so one executor suffices and the archive is not trusted.
- **Two more bugs**, which the new test found: after a repair, the cache of chunks still served the wrong receipts, and the index kept their keys until a restart. The cache's key now includes the block's offset, and a repair of wrong receipts rebuilds their run.
- **Rejected.** Starting from the genesis: all validators would replay for days at once.
- **Cost.** While it replays, one core at low priority and one more copy of the state. A restart begins again. I did not measure a long chain.
- **Where no fix exists.** Receipts are a function of the block and the state before it. If no archive is listed and no validator has both the earlier blocks and a state below them, only the hash remains. The block then expires with the retention.
- **Tests.** `archive/wrong_receipts.rs` on real processes, whose two tests time out without the thread, and `wrong_receipts_below_every_snapshot_are_refused_and_listed_until_they_are_replaced`.
