# An archive with an abandoned validator set did not halt

- **Found by** the author of the [fix for unlinked blocks](archive-takes-unlinked-blocks.md), by reading.
- **Symptom.** If a set had started within the abandoned blocks, the archive recorded only a dispute and stayed `catching_up`.
- **Cause.** A halt needs a confirmation of the other chain, and the archive verified it with the abandoned set.
- **Fix.** If that fails, it verifies the block with the sets that its source proves from the genesis. That block is only compared, and must still be one that over 1/3 of the stake reports.
- **Cost.** The proofs are downloaded again while such a conflict is open.
- **Limits,** by reading. If the running validators have at most 1/3 of the abandoned set's stake, the dispute stays. The archive is then never current, and a restore refuses it.
  A new archive cannot verify the last shared blocks of the halted one if their first confirmation is the abandoned set's. That needs a scheduling block without its own confirmation, and fewer than 128 blocks in the 512 or more slots before the set starts. It stalls there only if no other source has those blocks. That stall is [fixed](abandoned-set-stalls-new-archive.md).
- **Test.** `an_archive_halts_although_its_abandoned_blocks_have_started_another_set`, which times out with the earlier binary.
