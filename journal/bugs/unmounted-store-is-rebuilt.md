# A writer rebuilt an unmounted store, and validators pruned in its favor

**Found by** a model tester of earlier testers' leads.

**Symptom.** Before the first pruning, a writer sealed the chain again below the mount point. The validators pruned, and the next mount hid the only copy.

**Cause.** A shorter catalog was only logged, and a restart forgot even that.

**Fix.** Validators and writers keep the number and the hash of the newest catalog in `history/store-catalog`, and every load of the catalog fails if the store lacks it. A height would not do, because a new writer can overtake it. The operator accepts a rollback with an object `rollbacks/NUMBER`.

**Rejected.** A configuration key needs a restart of every validator, and stays set for the next rollback. Not creating the directory misses an empty mount point and an old replica.

**Cost.** One listing and one small synced file per catalog. Restoring a backup or deleting a catalog takes one more step. Release 0.4.0 ignores the file and the objects.

**Tests.** `a_rollback_of_the_store_stops_sealing_and_pruning_until_the_operator_accepts_it`, `each_deletion_leaves_an_intact_copy_in_the_history_store_and_the_archive`.
