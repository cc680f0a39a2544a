# Answering clients without waiting for a slow machine's executors

## Problem

One machine of 40 serves 2.5% of the clients, so it alone decides p99. In one run at 50,000 tx/s, a machine with 42% steal time took 57 ms to execute a block where the others
took 6, and p99 was 224 ms instead of about 55. The quorum had confirmed each block long before.

## Options

| Option | Why not |
| --- | --- |
| A lagging validator skips the signatures of confirmed blocks | Its next vote covers those blocks, so it would vote without both checks |
| It refuses writes | A refusal is a miss, and every wallet would have to move |
| The load generator avoids slow validators | It improves the figure and helps no other client |
| It fetches receipts for every client | A client could no longer read its own write, or use a new wallet at once, on the same validator. Making reads and admission wait would bring the delay back |
| **It fetches receipts for streams that ask** | Chosen. Existing programs see no change |

A confirmation fixes the receipts' hash, so any voter can supply them and none has to be trusted. An early pass expires nothing: the block before it may be missing, and may hold the transaction.

## Result

40 machines, one run of 12 to 13 s each, p99 in ms:

| Case | Without | With |
| --- | --- | --- |
| 50,000 tx/s, ten busy loops on one machine | 103 (that machine 37 ms behind) | 60 (50 ms behind) |
| 220,000 tx/s | 145 | 150 |
| 250,000 tx/s, in runs with different steal times | 148 | 244 |
| 280,000 tx/s | 169, 172 | 164 |

**Wrong guess:** we built it to raise the highest rate. It does not. Near saturation the quorum itself is slow, the fetch takes 21 ms at the median and 160 at p99, and it costs the slow machine
7% of a core. It helps when one machine is much slower than the rest.

## Fetching only the awaited receipts

At 400,000 tx/s on 40 machines, the slowest 8 validators executed 100 to 600 ms behind the quorum, and their clients saw a p99 of 250 to 570 ms, against 140 elsewhere. Early outcomes did not hide that:

| Cause | Change |
| --- | --- |
| A slow validator fetched every receipt (44 MB/s, on a connection that carries 50) and hashed it twice, for 0.2 core. Its clients await 2.5% of them | It requests aligned subtrees of 64 receipts, and the reply adds the root of every subtree. Lanes keep one origin's transactions in runs of about 60 |
| A block that was confirmed only through a descendant had no early outcome | The reply has the results from that block up to the confirmed one, 128 bytes each |
| The peer that answered last was asked again, however slowly it answered | The peer with the lowest latency estimate is asked. A timeout or a false reply moves the fetch to another, up to three peers |
| The queue of 64 events overflowed | It holds 512, of which one peer takes at most 32 |

Options that we did not build:

- A Merkle path for each receipt takes 1,536 bytes, for a receipt of about 100.
- A reply's `parent_result_hash` could authenticate the next reply. One lost reply would then block every ancestor, and blocks without an awaited receipt would need a request too.

A block of 10,000 transfers, with 4 awaited runs of 60 among 4,240 watchers. Optimized dev profile on a loaded 32-core machine, 21 calls:

| Step | First call, µs | Median, µs |
| --- | --- | --- |
| Finding the awaited subtrees | 149 | 34 |
| The server's subtree roots, once per block | 716 | 355 |
| The server's copy of the subtrees, for each request | 18 | 7 |
| Verification with the primary's code | 30 | 23 |
| Verification with the auditor's code, and matching. Only the first call reports outcomes | 372 | 123 |

The reply has 52 kB instead of 1,030 kB.

Four local validators with `core_count=2` ran `mesa bench --wallets 20000 --rate 12000 --seconds 5 --warmup-seconds 1 --failover-ms 5000`, alternately with and without early outcomes.
One had the fault `stall:300` after every 6,000 transactions. The machine's load average rose from 48 to 118, so compare the rows within a run:

| Confirmation, ms | Without | With |
| --- | --- | --- |
| p50 of all clients | 52, 68, 83 | 20, 90, 70 |
| p50 of the slowest validator | 252, 303, 274 | 20, 95, 74 |
| p99 of all clients | 492, 458, 461 | 285, 195, 345 |
| p99 of the slowest validator | 523, 484, 526 | 288, 199, 356 |

The stalled validator's 1,035 fetches took 4.1 ms on average, and at most 43. The remaining p99 is not the fetch: in the first run, the slowest validator was not the stalled one. We did not find its cause.
