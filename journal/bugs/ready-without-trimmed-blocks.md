# A validator without its trimmed blocks was ready

- **Found by** a model that fixed the trim, by reading.
- **Symptom.** Three validators trimmed, and lost their retention while the only holder was down and removed. They were `ready`, so `submit-approvals` accepted a change that reused the holder's id, after which it could hand over nothing.
- **Cause.** A trimmed volume still occupies its first heights, so no backfill could store them, and they were exempt from it under any retention.
- **Fix.** Within the retention they are missing like any others. A row needs the number of earlier receipts, which only the first kept row gives, so the volume grows downward. Each batch writes its data, its run, its rows and then the lowered trim record.
- **Rejected.** Deleting the record, which makes the heights damaged: their expired runs then fail every page of the volume until the repair ends, and for good without a holder. A second volume for those heights: its name can collide, and 0.3.0 would open two that overlap.
- **Cost.** No format change. One batch is stored per round trip, and about as much is fetched in vain. Blocks below one that no peer has are not stored, and the validator stays `repairing`, as it does for pruned volumes.
- **Tests.** `a_validator_is_repairing_until_it_has_backfilled_the_trimmed_blocks_of_its_retention` on real processes, which fails at its first assertion with the exemption restored. On the store, `trimmed_heights_within_a_longer_retention_are_missing_until_they_are_backfilled` and `every_step_of_a_backfill_of_trimmed_heights_is_readable_and_survives_a_restart`.
