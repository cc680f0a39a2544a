# The first null lookup blocked a new gateway's reads for minutes

**Found by** a model tester of load.

**Symptom.** `getTransaction` of an unexecuted id took 136 s, and so did other clients' reads.

**Cause.** The first null loads the ids from before the start. It read them serially from the history store, and further lookups waited for it on read threads.

**Fix.** The load runs on a thread of its own, ends at the first block that is not on the disk or after 256 MiB, and lookups await it without a thread. Answering before it ends would leave those nulls unchecked.

**Cost.** A null is no longer compared with earlier ids that only the history store has.

**Tests.** `first_null_lookup_reads_no_block_from_the_store`.
