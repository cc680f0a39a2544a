# The history store never repaired an object whose reads fail

**Found by** a model tester of contracts with other systems.

**Symptom.** An EIO, or an S3 server that aborts a response with a wrong checksum, stopped pruning for good. Each read of the object also made the whole store count as unreachable.

**Cause.** Only a wrong hash or an absence counted as damage.

**Fix.** An object is damaged if three reads fail while the first catalog is readable after each. Keeping the OS error would not cover S3. A timeout is still no damage, because a slow link has the same.

**Cost.** One more request for each read that fails without a timeout. A server that fails three reads by chance causes a needless repair.

**Test.** `a_writer_replaces_an_object_whose_reads_keep_failing`.
