# An archive served abandoned blocks as current

**Found by** a model tester of the operators' tools.

**Symptom.** After a restart below its tip, an archive stayed `ready` and answered finalized reads from the abandoned blocks, until the new chain passed its height.

**Cause.** A validator's report counted once the archive had its height, whatever the block.

**Fix.** A report counts only if the validator has the archive's block at that height, and a finalized one only if it is not below the archive's finalized height.
A differing id makes the archive fetch that block, and it halts if a confirmation proves it. Halting on the report itself would let one validator stop every archive.
Comparing slots would save a request, but both chains can skip equally many.

**Cost.** One more round trip per report, also in an archive's finalized reads.

**Test.** `an_archive_halts_instead_of_serving_abandoned_blocks_as_current`.
