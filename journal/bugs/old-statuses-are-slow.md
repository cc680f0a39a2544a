# Old statuses from the history store were read serially

**Found by** a model tester of load.

**Symptom.** 500 scattered statuses took 5.5 to 8 s at 20 ms per request, and 28,659 of 61,160 were late in a long run.

**Cause.** The lookups were concurrent, but each record's audit then read its block's receipts in turn.

**Fix.** Those receipts are verified concurrently first, on the store's read threads.

**Remaining.** The same 500 took 1.5 to 3.0 s in a debug build on a host with a load of 70 to 200, against the 0.82 s that the long run needs. The store's 32 threads alone need about that long for 1,300 requests, and each 64 lookups still wait for their slowest.

**Cost.** A response that ends at its budget may have read up to 63 blocks in vain.

**Tests.** `statuses_read_the_blocks_of_their_records_concurrently`. `known_issue_scattered_statuses_take_too_many_requests_to_the_store` counts the requests of the remainder: an index page, a head and a chunk for each status. Fewer need another format, and more threads need a measurement on a remote store.
