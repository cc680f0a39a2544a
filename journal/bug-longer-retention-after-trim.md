# A longer retention after a trim failed dated statements

**Found by** a model tester of storage, who also found the handover's case by reading.

**Symptom.** After a trim, a removed or raised retention made `mesa statement --from` fail with `history_unavailable` for any period, while the validator was `ready`.
Such a validator also released removed validators, which could exit with the last copy of the trimmed blocks.

**Cause.** No backfill fetches the heights of a trimmed volume, so they were not missing. They were within the retention, so they were not pruned either, and the error lacked `prunedTimestampMs`.

**Fix.** Trimmed heights count as pruned under any retention. While the retention includes them, the validator releases no removed validator, and each start warns.

**Cost.** Without a retention, it releases none until the operator deletes that volume and the backfill ends.

**Test.** `trimming::a_new_retention_frees_the_expired_blocks_of_a_single_volume` exempted this case, and failed at `get_pruned_time` without the exemption.
It also checks `has_retained_history`, which the handover reads. No test runs a handover with a trimmed volume.
