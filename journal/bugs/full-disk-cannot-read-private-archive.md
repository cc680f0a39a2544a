# Validators with full disks could not read their archive

**Found by** a model tester of storage.

**Symptom.** After an archive's outage had filled the disks, the validators logged that it needs an access token, and stayed down. In another run, a validator whose disk filled after a state sync logged that its own history was unavailable, and never pruned.

**Cause.** The start gave the client library the validator's key only after the read-back that frees the disk. And it compared the archive's tip with a block that a downloaded snapshot does not include.

**Fix.** The key is added as soon as it is loaded. The comparison uses the result hash, which the snapshot has.

**Cost.** None.

**Tests.** `a_start_on_a_full_disk_authenticates_to_a_private_archive`, `a_start_on_a_full_disk_prunes_although_the_history_lacks_the_block_of_the_snapshot`.
