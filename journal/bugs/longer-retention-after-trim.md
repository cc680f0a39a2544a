# A longer retention after a trim failed dated statements

**Found by** a model tester of storage, who also found the handover's case by reading.

**Symptom.** After a trim, a removed or raised retention made `mesa statement --from` fail with `history_unavailable` for any period, while the validator was `ready`.
Such a validator also released removed validators, which could exit with the last copy of the trimmed blocks.

**Cause.** No backfill fetches the heights of a trimmed volume, so they were not missing. They were within the retention, so they were not pruned either, and the error lacked `prunedTimestampMs`.

**Fix.** Trimmed heights count as pruned under any retention. At first the validator only released no removed validator while the retention included them; now it [backfills them](ready-without-trimmed-blocks.md).

**Test.** `trimming::a_new_retention_frees_the_expired_blocks_of_a_single_volume` exempted this case, and failed at `get_pruned_time` without the exemption.
That check is now in `every_step_of_a_backfill_of_trimmed_heights_is_readable_and_survives_a_restart`.
