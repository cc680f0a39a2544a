# Another path to the configuration file disabled the rollback check

**Found by** a model tester of recent fixes.

**Symptom.** A writer restarted during an unmount with `--config ../validator-0/config.toml`. It rebuilt the store below the mount point and pruned for it, and the next mount hid the only copy of a payment.

**Cause.** The record of the newest catalog applied to one `location` string, and a relative location is resolved against the path of the configuration file, with its `..` and symbolic links.

**Fix.** The record has no location. A complete copy of the store has the recorded catalog and passes, and any other store needs the object `rollbacks/NUMBER`.

**Rejected.** A canonical path does not exist while the store is unmounted, and changes when the directory moves.

**Cost.** A change to an empty or an unrelated store takes one more step, which the log names. No release has the record's file.

**Test.** `a_rollback_is_detected_after_a_restart_with_another_location`.
