# The first null lookup blocked a new gateway's reads for minutes

**Found by** a model tester of load.

**Symptom.** `getTransaction` of an unexecuted id took 136 s, and so did other clients' reads.

**Cause.** The first null loads the ids from before the start. It read them serially from the history store, and further lookups waited for it on read threads.

**Fix.** The load runs on a thread of its own, and lookups await it without a thread. Answering before it ends would leave those nulls unchecked.

**Failed attempt.** The load also ended at the first block that was not on the disk, or after 256 MiB. A model tester of gateways showed by reading that this weakened the check, and that a read error then ended the load for good. It is undone.

**The first nulls still waited** for the serial load. It now reads 256 blocks at a time on the store's 32 threads. At 20 ms per request, the limit of a million ids should take about 15 s, which was not measured. Until the ids are loaded, a lookup searches the index twice, but the second search finds its pages in the cache.

**Tests.** `first_null_lookup_loads_the_stored_ids_on_no_read_thread`.
