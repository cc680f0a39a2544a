# An archive served blocks that only retired keys had confirmed

- **Found by** the author of the [fix for forged sets](retired-keys-forge-a-set.md).
- **Symptom.** While no validator answered, a new archive with `trusted_set` stored and served a forged chain below that set.
- **Cause.** Each block was verified with the set of its confirmation's slot, however old. Nothing compared that slot with the block's either, so a retired set could confirm a child of any block.
- **Fix.** Unless over 1/3 of the stake reports a descendant, a block below `trusted_set` must be an ancestor of one that this set or a later one has confirmed. A binary search finds the source's first such block.
  A confirmation covers no block above its slot, also in a validator's backfill, and an archive's next block must have a higher slot than its tip.
- **Rejected.** The set's proof names a block too, but only the retired set signs it, and the trusted hash does not cover it. Those keys can schedule the same set on a forged chain.
- **Cost.** Without validators, the blocks below the set are downloaded up to three times, and none is stored before a source has a block of that set. The error names the remedy, which is to remove the setting.
- **Tests.** `an_archive_takes_only_ancestors_of_a_block_of_its_trusted_set`: the earlier binary stored 89 forged blocks. `a_confirmation_covers_no_block_above_its_slot`. The comparison with the tip's slot has no test.
