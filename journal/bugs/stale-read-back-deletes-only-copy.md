# Validators deleted the only intact copy of finalized blocks

**Found by** a model tester of storage.

**Symptom.** The history store lost an object after the validators had read it back, and before they pruned. All of them then deleted its blocks, and no writer sealed them again. It took a volume's first block, which is read with the preceding volume, or an archive's outage.

**Cause.** The heights that a destination had served were a set without an age, which only a shorter catalog emptied. The archives' sets had the same fault.

**Fix.** Read-backs belong to a round, which each pruning ends. A pruning also refuses a round that is older than 5 s plus four times the duration of its reads, and starts another. A round reads at most 16,384 blocks beyond its first volume.

**Rejected.** A fixed age either exceeds an outage or never lets a volume of hours finish. Discarding at every failed request starves a flaky link. Expiring each destination by itself reads the store in a loop while an archive is down, so the pruning checks the age instead.

**Cost.** After an outage, the first volume is read twice. A destination that is busy for under a quarter of a long read-back permits no pruning.

**Starved cores.** The allowance grew with the elapsed time of the reads, which includes waiting for a core, so validators pruned up to 34 s after a loss. The deleting thread now lists the objects that were read back, one request per sealed volume, immediately before it deletes. A round also ends if one destination starts over 5 s after another has finished. Counting only CPU time was rejected: a starved validator would never prune. Bytes that change in place after the read-back are still bounded only by the round's age.

**What no fix covers.** The store can lose a block between its read-back and its pruning. Any design reads the block for the last time at some moment R, and deletes it at a later moment D. A run in which the object is lost between R and D gives the node the same replies as one without the loss. So it deletes in both, or it never prunes. A delay of the deletion or a second read-back only moves R.

A shorter interval would not save a block either, except against a loss in the seconds that it removes: every loss from R on is final, for as long as the store is the only copy. The same loss a moment after D leaves the same state. Only a second copy helps, which is why the manual requires a replica or a backup, and why a listed archive is read back too. The final listing shortens the interval to the duration of that listing.

**Tests.** `the_first_block_of_a_volume_is_read_back_for_its_own_pruning`, `a_read_back_expires_while_another_destination_delays_the_pruning`, `a_read_back_that_takes_hours_permits_a_pruning`, `a_writer_keeps_the_blocks_that_the_store_has_lost_just_before_their_pruning`, `slow_reads_do_not_extend_a_read_back_over_an_outage_of_another_destination`, and the seeded `each_deletion_leaves_an_intact_copy_in_the_history_store_and_the_archive`.
