# Old statuses from the history store were read serially

**Found by** a model tester of load.

**Symptom.** 500 scattered statuses took 5.5 to 8 s at 20 ms per request, and 28,659 of 61,160 were late in a long run.

**Cause.** The lookups were concurrent, but each record's audit then read its block's receipts in turn.

**Fix.** Those receipts are verified concurrently first, on the store's read threads.

**Cost.** A response that ends at its budget may have read the rest of one lookup's blocks in vain.

**Test.** `statuses_read_the_blocks_of_their_records_concurrently`.

## Too few requests at once

**Symptom.** The same 500 still took 1.5 s or more, against the 0.82 s that the long run needs, which is 41 round trips.

**Cause.** A status needs an index page, a head and a chunk, about 1,250 requests in all. They ran on 32 threads, and each 64 lookups waited for their slowest. That took 76 consecutive round trips, which at 20 ms are the 1.5 s of the long run.

**Options.** Fewer requests need another format. We measured more concurrency on a real gateway with an empty cache, SeaweedFS, and a proxy that delays each request by 200 or 800 ms, so that the host's load of 60 to 300 on 32 cores matters little.

| Threads | Statuses per lookup | Round trips for 500 |
| --- | --- | --- |
| 32 | 64 | 75 to 78 |
| 64 | 64 | 41 to 45 |
| 128 | 128 | 24 to 33 |
| 128 | 256 | 28 to 31 |

**Fix.** An S3 store has 128 read threads, and `getTransactionStatuses` looks up 128 at once. A directory keeps 32 threads, because 128 seeks of one disk could exceed the timeout of 2 s.

**Cost.** Up to 96 more threads and connections, twice the records in the memory of such a lookup, and 64 more verified blocks in a cache, at most 16 MiB.

**Not shown.** We have not seen 0.82 s. At 20 ms and a load of 70 to 115, three alternating runs of a debug build took 2.0 to 2.4 s before and 1.4 to 1.6 s after. With a faster proxy, they took 2.2 to 2.7 s and 1.1 to 1.9 s, and 1.2 s without any delay, so that host's processors were the limit. The long run was not repeated, and its larger store has deeper trees. It stays a known issue until that run passes.

**Tests.** `statuses_read_a_hundred_records_of_a_remote_store_at_once`, which reached only 64 concurrent reads before. `the_read_threads_of_a_remote_store_suffice_for_the_requests_of_scattered_statuses` bounds the requests per thread at 41. With a directory's threads, the same check is the expected failure `known_issue_scattered_statuses_take_too_many_requests_to_the_store`.
