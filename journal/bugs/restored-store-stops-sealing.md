# A store's backup that is older than the retention stopped sealing and pruning

- **Found by** a model tester of the operator's tools.
- **Symptom.** No later block is sealed, and the warning named heights from 1, which the store has.
- **Cause.** A writer continues only at the catalog's last height, and a catalog cannot express a gap.
- **Fix.** A writer that lacks the next block asks its peers again, because one that has pruned less could otherwise never prune. For what they deny, it appends a gap to the catalog and continues. Any writer that has blocks of a gap seals them into it. No validator and no writer prunes a block that only a gap covers. A gateway that is no writer does, because it prunes regardless of the store. The same ends the stall after a writer's outage that was longer than the retention.
- **Wrong guess.** A gap seemed to need a new catalog version. It is a segment whose roots name no object, which 0.4.0 takes for a lost volume.
- **Cost.** A gateway cannot show that an id is absent while the store has a gap, and a new one cannot link the blocks between the last checkpoint and the gap. A writer of 0.4.0 counts a failure for each attempt to rebuild the gap's index. A writer whose first volume is trimmed does not fetch those heights again, so a peer with more blocks must become a writer. An empty store gets a gap only after a rollback was accepted, because it may be unmounted.
- **Tests.** `sealing_and_pruning_continue_after_a_store_backup_older_than_the_retention`, `an_operators_own_store_continues_after_an_outage_longer_than_the_retention`, `an_empty_store_starts_with_a_gap_only_after_the_operator_has_accepted_that`, and on real processes `test_own_store_continues_after_an_outage_beyond_the_retention`.
