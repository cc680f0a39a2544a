# The history store never repaired an object whose reads fail

**Found by** a model tester of contracts with other systems.

**Symptom.** An EIO, or an S3 server that aborts a response with a wrong checksum, stopped pruning for good. Each read of the object also made the whole store count as unreachable.

**Cause.** Only a wrong hash or an absence counted as damage.

**Fix.** An object is damaged if three reads fail while the first catalog is readable after each. Keeping the OS error would not cover S3. A timeout is still no damage, because a slow link has the same.

**Throttling.** S3 throttles by prefix, so `SlowDown` under `blocks/` met that rule, and the writer uploaded intact volumes again to the throttled prefix. The statuses 401, 403, 408, 429, 502, 503 and 504 and a failed connection are now no evidence of damage. A 500 or an aborted body still is.

**Cost.** One more request for each read that fails without a timeout. A server that fails three reads by chance causes a needless repair.

**Test.** `a_writer_replaces_an_object_whose_reads_keep_failing`, `throttling_and_denied_access_are_no_evidence_of_damage`.
