# A new archive needed its trusted set and the first blocks from one source

**Found by** a model tester of the archive and backfill fixes.

**Symptom.** With `trusted_set`, a new archive stayed at height 0 if its source archive ended before that set and the validators had pruned.

**Cause.** The [anchor in the trusted set](retired-keys-forge-blocks.md) was requested only from the source of the page. The validators' turns failed earlier, on the pruned page.

**Fix.** Every source is asked for the anchor, except an archive that has halted on a conflict. The anchor is verified as before.

**What remains, by reading.** Once a whole set is replaced, its successors prove nothing to a new archive, which weighs them by the previous set's stakes. It then took no block from a source that had halted on a conflict, until a [later fix](new-archive-refuses-halted-source.md).

**Test.** `the_first_blocks_and_the_block_of_the_trusted_set_may_have_different_sources`. With the earlier binary, the archive stays at height 0.
