# A backup from after the last confirmed block counted as a final disk

- **Found by** a model that read [an earlier fix](old-disk-copy-revives-cancelled-payment.md).
- **Symptom.** A cut-off leader's disk and such a backup of another validator were the sources. The successor kept the leader's unconfirmed payment without a refusal, although a lost block may have cancelled it.
- **Cause.** Step 2 sees only bytes, and the backup's equal those of a validator that stopped then.
- **Fix.** Only step 3 sees a validator's own disk, and its key signs nothing afterwards, so the evidence is completed there. If logs have removed a refusal, step 2 lists their validators in `log-owners.json`. Each retires only on a disk with a complete log, whose later certificates step 3 already compares. `--initialize` needs statements of over 1/3 of the stake from them. Dropped and destroyed validators need not retire, so their logs no longer count.
- **Rejected.** Always asking for `--unconfirmed-blocks` would hit nearly every disaster under load. No content of a log helps: a validator that has acked a block, or timed out, can still vote for another. Counting only stake that every set of statements must include would refuse each loaded recovery without `--drop`. A field in the genesis would change the chain id of equal sources.
- **Cost.** The refusal comes in step 3 or 4, not in step 2, and a changed decision may then need `--supersede`. A validator whose backup was restored to its data directory before step 3 is undetectable, and counts as faulty.
- **Tests.** `a_source_counts_as_a_final_disk_only_if_its_validator_retires_with_that_log` and `a_lost_disk_prevents_a_retirement_only_if_its_copy_has_removed_a_refusal`. The random test of sources now retires each disk with its owner's key, instead of the first key.
