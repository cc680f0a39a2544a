# One gateway's capacity

`experiments/gateway-capacity/measure` measures a gateway of 8 cores beside 100,000 tx/s. **No run has shown the targets yet.**

## Budgets

Following the chain used about 1.4 cores in the run below, at under the full rate. With 6 cores left for clients, and JSON sizes from the API's examples:

| Target | Work per second | CPU budget | Output |
| --- | --- | --- | --- |
| 200,000 balance reads | One state lookup, one comparison with the auditor and 170 bytes each | 30 us per read | 34 MB/s |
| 100,000 history records | One read and hash of 16 receipts, and 790 bytes each | 60 us per record | 79 MB/s |
| 1M of 20M accounts watched | 300,000 lookups on the dispatcher's one thread, and about 15,000 notifications if activity is even. Up to 15,000 heartbeats | 3 us per lookup, 200 us per message | 15 MB/s |
| A bank with a sixth of the wallets catches up at 10 times the chain | 1M receipts hashed, 3M account lookups, and 500,000 rows of 300 bytes | 6 us per receipt | 150 MB/s |

The last row has the least room, and needs more than a 1 Gbit/s link.

## The run

A development build with 1.1M wallets ran for 8 s per row, with 8 cores for the gateway, 3 for the validator and 3 for all clients. Compilers shared all of them, at a load average of 80 to 200.

| Row | Result | Gateway's cores |
| --- | --- | --- |
| No readers | 231,828 transactions timed out | 1.4 |
| 200,000 balance reads/s offered | 100,715/s, p99 5.7 s | 3.0 |
| 15,000 connections with 67 accounts each | 44,960 notifications, and 139,362 transactions timed out | 3.1 |
| History, postings, a heavy client | No result: the load generator started too late or was ended | |

The control failed, so the latencies measure the host. The CPU times suggest about 16 us per balance read, which would be 3.2 cores at the target. That is one noisy run, and an extrapolation.
The script's clients need no token, so it does not measure the cost of access control either.
