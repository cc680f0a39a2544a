# An archive that writes the history store never repaired it

**Found by** a model tester of storage.

**Symptom.** After one changed bit, no validator pruned again, although the writer had the blocks.

**Cause.** Only the read-back before its own pruning showed a writer damage, and an archive prunes nothing.

**Fix.** A writer without a retention reads the last 2^k volumes back after every 2^k, up to a month of them. Validators cannot report the damage, because they may have no permission to write. A continuous scrub at the local rate would read 2.7 TB a day.

**Cost.** Such a writer reads each block about eight times. The repair can take three times the age of the blocks, during which the validators' disks grow. A restart abandons the current pass.

**Test.** `a_writer_without_a_retention_replaces_the_blocks_that_stop_a_validators_pruning`.
