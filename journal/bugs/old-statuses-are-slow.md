# Old statuses from the history store were read serially

**Found by** a model tester of load.

**Symptom.** 500 scattered statuses took 5.5 to 8 s at 20 ms per request, and 28,659 of 61,160 were late in a long run.

**Cause.** The lookups were concurrent, but each record's audit then read its block's receipts in turn.

**Fix.** Those receipts are verified concurrently first, on the store's read threads.

**Remaining.** The same 500 took 1.5 to 3.0 s in a debug build on a host with a load of 70 to 200, against the 0.82 s that the long run needs. The store's 32 threads alone need about that long for 1,300 requests, and each 64 lookups still wait for their slowest.

**Cost.** A response that ends at its budget may have read up to 63 blocks in vain.

**Tests.** `statuses_read_the_blocks_of_their_records_concurrently`. `known_issue_scattered_statuses_take_too_many_requests_to_the_store` counts the requests of the remainder: an index page, a head and a chunk for each status. Fewer need another format.

## Failed attempt: more requests at once

We counted consecutive round trips on a real gateway with an empty cache, SeaweedFS, and a proxy that delays each request by 200 or 800 ms. At 20 ms, the long run allows 41.

| Threads | Statuses per lookup | Round trips for 500 |
| --- | --- | --- |
| 32 | 64 | 75 to 78 |
| 64 | 64 | 41 to 45 |
| 128 | 128 | 24 to 33 |
| 128 | 256 | 28 to 31 |

Commit 68b84c48 gave an S3 store 128 of each. It was undone, because a model tester of it found two regressions that are worse than slow answers:

- Each request's timeout of 2 s includes its wait behind the others. With a healthy store that serves 30 or 50 requests per second, one call made the gateway count it as unreachable for every client.
- No budget charges the blocks that those threads decode. One call for 128 statuses in blocks of large batches took 904 to 1,179 MiB, against 494 to 511 MiB with 32 threads. The manual had omitted that memory, and now states it.

Another attempt needs a timeout that counts only while no request completes, and a bound on the bytes in decoding.

## Second attempt: one prefetch

One prefetch on 512 threads read the pages of all 500 statuses, and searched groups of segments that double in size. With a simulated store of 20 ms per request and a dev build, they took 0.40 to 0.46 s instead of 1.76 to 1.84 s, with about 1,500 requests.
It is not merged, because it has neither that timeout nor that bound, and four times the threads. It would also miss a target of 0.2 s.
