# Validators deleted the only intact copy of finalized blocks

**Found by** a model tester of storage.

**Symptom.** The history store lost an object after the validators had read it back, and before they pruned. All of them then deleted its blocks, and no writer sealed them again. It took a volume's first block, which is read with the preceding volume, or an archive's outage.

**Cause.** The heights that a destination had served were a set without an age, which only a shorter catalog emptied. The archives' sets had the same fault.

**Fix.** Read-backs belong to a round, which each pruning ends. A pruning also refuses a round that is older than 5 s plus four times the duration of its reads, and starts another. A round reads at most 16,384 blocks beyond its first volume.

**Rejected.** A fixed age either exceeds an outage or never lets a volume of hours finish. Discarding at every failed request starves a flaky link. Expiring each destination by itself reads the store in a loop while an archive is down, so the pruning checks the age instead.

**Cost.** After an outage, the first volume is read twice. A destination that is busy for under a quarter of a long read-back permits no pruning. Damage between a read and the end of its round remains possible, and is equivalent to damage after the deletion.

**Tests.** `the_first_block_of_a_volume_is_read_back_for_its_own_pruning`, `a_read_back_expires_while_another_destination_delays_the_pruning`, `a_read_back_that_takes_hours_permits_a_pruning`, and the seeded `each_deletion_leaves_an_intact_copy_in_the_history_store_and_the_archive`.
