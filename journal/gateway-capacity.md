# One gateway's capacity

## Setup

`LOAD_SECONDS=8 PREPARATION_SECONDS=9 experiments/gateway-capacity/measure` ran three times on an otherwise idle 32-core AMD EPYC, over loopback, with release builds of 9db51543.
One validator and one gateway had 8 cores each, and the clients 16. The state had 20M accounts, and each row had a new seed and 10 s of 100,000 tx/s, a quarter of them through the gateway.
The clients used neither tokens nor TLS, and the history was a few minutes old.

Without readers the gateway uses 3.6 to 3.8 cores, which leaves about 4.3. Its payments have a p99 of 37 to 41 ms, against 34 to 39 ms directly.

## Reads, at first

| Target | Three runs | Payments' p99, ms | CPU | Roofline |
| --- | --- | --- | --- | --- |
| 200,000 balance reads/s at a p99 of 20 ms | 9.0, 9.0, 11.6 ms | 53, 51, 65 | 16 us per read, and 12 in a backlog | 270,000 to 350,000/s. A flood gets 293,000 to 298,000 |
| 15,000 connections that watch 1M accounts, at a p99 of 50 ms | 16, 22, 12 ms | 41, 46, 45 | 2.9 to 3.3 cores | 1.4 times this load |
| 100,000 history records/s | **17,700, 14,500, 17,500** | 40, 41, 47 | 135 to 155 us per record | 30,000/s. The target needs 43 us |
| A bank with 500,000 customers catches up at 10 times the chain | **6.8, 6.6, 6.1 times**, and then stays within a block | 39, 41, 42 | 1.5 us of wall time per receipt, on at most 4 threads | About 7 times if those threads are busy. The target needs 4.3 us of CPU per receipt |

- The watched accounts are the fee accounts of a third of the wallets, so about two thirds of all transactions are notified.
- History has no single hot spot. In a profile at 30,000 tx/s on a shared host, a record took 55 to 70 us: 22% in `pread`, 15% comparing it with the auditor's encoding, at least 10% hashing its group, and 10% in `MemoryIndex::find_ordinals`.
  A page also reads two neighboring records to prove that it is complete. Four times the read threads gained nothing on that host. On the idle one, 8 read threads used only 2.3 cores, so they may wait for the disk.
- Three gateways of 4 cores served 2.7, 2.8 and 3.0 times the balance reads of one (146,000 to 179,000/s), and 2.55, 2.48 and 3.16 times its history records. Those runs had the saturated load connection described below.

## Heavy clients

Each cell has the payments' p99 in ms. No second gateway ran, so the direct clients stand for other gateways' clients. The first two builds ran alternately.

| Heavy client | Limit per client | On its gateway | Directly on the validator |
| --- | --- | --- | --- |
| None | | 37 to 41 | 34 to 39 |
| `payment-flood` | None (c04b1145) | 588, 468, 557 | 495, 484, 507 |
| | 40,000 tx/s | **531, 199, 123** | **534, 232, 49** |
| | 10,000 tx/s | 47, 52, 48 | 39, 45, 40 |
| `many-wallets` | None (c04b1145) | 966, 1,044, 1,137 | 48, 51, 48 |
| | 40,000 tx/s | **99, 167, 168** | 48, 43, 47 |
| 1M balance reads/s on 1,000 connections | | **70, 86, 74** | 40, 38, 38 |

A gateway forwards over one connection per validator, so the validator's fair queue cannot separate its clients. That fits `many-wallets`, which delays mainly its own gateway.
`payment-flood` delays the direct clients as much, so it overloads the validator itself. The stage was not identified. Up to two transactions of a flood run were refused or timed out, perhaps because the flood's process also uses a few of the load's wallets.

| Option | Result |
| --- | --- |
| A rate per address or token, `rpc.max_client_transaction_rate` | Chosen. It pauses all of a client's connections in the fair queue. A pause per connection would give each further connection a free turn |
| A rate for the whole gateway | Not built. It must exceed the peak load, so a flood still fills the chain |
| A window of unconfirmed transactions, sized by the lowest recent latency | Not built. A site's loss looks like congestion, and nonce gaps hold the window |

**40,000 tx/s misses the isolation target, and 10,000 keeps a flooded gateway within 1.3 times, so that is the default.** We had chosen 40,000 before these runs, so that one load generator can send a site's 20,000 tx/s. A gateway cannot tell such a client from a flood.
A client with many addresses or wallet tokens has as many limits. A flood of submissions on many connections has only unit tests.

## Faster reads

The same script and settings ran on other hosts of that type. Several had a neighbor that took CPU time, so each figure is compared with its own run's control, which was 40 to 51 ms.

**The history row above measured the wrong thing.** Each load has other busy accounts, and the reader asked for the current ones below earlier heights, so a page had about 5 records. That is now `sparse-history`.
`history` draws postings from the whole chain and reads the page that ends near each, which has 43 records on average.

About 4.3 cores are free, so the target allows 43 us per record. A record needs about 20 us while its pages are cached, by this estimate: 5 to read and checksum its chunk of 32 receipts and entries, 3 to hash its group of 16, 5 to encode it three times, 3 to decode it and send it, and 4 as its part of the page's three index searches.
That gives a roofline of about 200,000/s. The measured cost is 28 to 31 us. A record that is not cached adds two disk reads, so a long history also needs 200,000 reads/s of the disk. **Only a history of a minute was measured**, which starts uncached and fits in memory.

The changes were measured together. Each share is from a profile of the read threads before the change.

| Cause | Share | Change |
| --- | --- | --- |
| A search of the index in memory walked a busy key's whole chain, under one mutex. That, and not the disk, is why more threads had gained nothing | 18% of the CPU, and the waits | Segments of 131,072 entries with their own tables, under a read lock. A lookup by id now probes up to 16 tables instead of one |
| Each record took a binary search of the rows with `pread`, and each page searched the runs above its heights | The kernel had 36% | A cache of the probes, and a filter of the runs |
| A read waited for the writer's direct write, and for one disk read after another | Not isolated | Reads below the tail take no lock. After one slow read, a batch prefetches its other records |
| Each record hashed its block's Merkle nodes again, and parsed its chunk three times | About 7% | A cache of the verified nodes of 8,192 blocks. The record's group is still hashed on every read |
| A record with an order event never matched the auditor's JSON text, and was compared as a tree of values | About 4% | Those events have the server's field order |
| Both sides of each comparison were formatted as JSON | A sixth, by estimate, also of the postings feed | They are compared as tokens |
| The check of a balance searched every retained block | A third of a balance read | A table of the last height that wrote each account |
| The postings feed waited for each account's and wallet's cache miss | 20% | Batches. It is still 13%, and the catch-up was no faster |

| Build | Read threads | `history`, records/s | Payments' p99 beside it / without it | Postings, times the chain |
| --- | --- | --- | --- | --- |
| Before | 8 | Not measured | | 7.4 |
| Without the tokens and the faster check of a balance | 8 | 95,100 | 59 / 44 | 7.1 |
| The same in `SCHED_IDLE` | 8 | 76,900 | 41 / 44 | |
| All changes | 16 | 135,300, 123,000, 106,700 | **78** / 40, 64 / 51, **76** / 47 | 8.7, 7.5, 6.2 |

Sixteen threads reach the target by leaving no core idle, which delays payments by over 1.5 times. The default therefore stays at one thread per core. The builds of this table did not run alternately, unlike [those with the default](#the-default-settings-against-the-earlier-build).

- `sparse-history` rose from 13,300 to 59,300 records/s, which is 12,000 pages/s (one run each, before the tokens).
- **The postings feed still misses its target.** It takes 3.6 us of CPU per receipt, and no function has over 9% of that. Twice the threads did not help, so the guess that its four threads were the limit is wrong or incomplete.
  The catch-up of 4 s includes a read barrier, the growth of the client's ranges and the transfer of the last page. Those were not timed.

## A flood of calls

The runtime's eight threads had the priority of block execution. Now the calling connections of an address above 20,000 calls/s move to the [pool for large messages](rpc-fairness.md#large-messages). Streams stay on the runtime.

| The pool | 200,000 balance reads/s: their p99 | Payments' p99 beside them | A flood: reads/s | Payments' p99 beside it |
| --- | --- | --- | --- | --- |
| Not used | 9 to 12 | 51 to 65 | 282,000 to 298,000 | 70 to 86 |
| 4 threads, before the faster check of a balance | 332 | 46 | 232,000 | 47 |
| The same in `SCHED_IDLE` | 1,600 | 42 | 211,000 | 288 |
| **8 threads** | 10.0, 15.6, 19.9 | 44, 49, 48 | 298,000, 306,000, 310,000 | **1,571**, 53, 53 |

In the run with 1,571 ms, the machine's CPUs waited 35 s for their host, against 0.4 to 15 s in the other five, and the validator's own clients had 159 ms. The host is the likely cause, but that is not shown.
Calls from many addresses stay on the runtime, so they probably still delay payments as in the first row.

## The default settings against the earlier build

Release builds of 5806ce1f and 1b5f1f55 ran alternately on an idle 32-core AMD EPYC without AVX-512 IFMA, with the default of 8 read threads. Both used the script and the `measure_reads` of 1b5f1f55, and their own `mesa bench`:

```sh
LOAD_SECONDS=8 PREPARATION_SECONDS=9 MEASUREMENTS='postings none balances history sparse-history heavy-reads' experiments/gateway-capacity/measure
```

| Measurement | 5806ce1f | Its payments' p99, ms | 1b5f1f55 | Its payments' p99, ms |
| --- | --- | --- | --- | --- |
| `none`, cores | 3.9, 3.7, 3.7 | 44.8, 39.7, 38.9 | 3.6, 3.7, 3.6 | 38.8, 41.1, 40.7 |
| `postings`, times the chain | 5.0, 6.2, 7.0 | 48.7, 38.1, 40.2 | **8.7, 8.5, 8.2** | 38.7, 39.8, 40.2 |
| `balances`, p99 in ms | 22.8, 12.7, 8.9 | 87.0, 65.9, 54.2 | 15.0, 10.3, 7.6 | 44.4, 42.0, 43.2 |
| `history`, records/s | 51,700, 45,000, 47,800 | 44.8, 45.9, 49.9 | 135,800, 123,200, 132,900 | 48.3, 51.2, 49.2 |
| `sparse-history`, records/s | 15,200, 15,300, 17,900 | 40.5, 46.0, 40.4 | **61,900, 63,400, 72,100** | 49.1, 46.1, 44.0 |
| `heavy-reads`, reads/s | 296,000, 293,000, 293,000 | 65.0, 69.4, 74.9 | 356,000, 381,000, 343,000 | 45.1, 47.5, 47.2 |

No transaction was refused or timed out. The CPUs waited 7.5 s for their host in the first run of 5806ce1f, and at most 2.2 s in the others.

- The default reaches 100,000 records/s in pages of 46 or 47 records, so 16 threads are not needed. The gain on the same requests is 2.8 times. A page's p99 fell from between 279 and 316 ms to between 95 and 107.
- **Pages of 4 or 5 records and the postings feed miss their targets** of 100,000 records/s and 10 times the chain.
- No reader raises the payments' p99 by more than 1.3 times. The flood raises it by 1.16 times, and did by 1.45 to 1.93.
- The history had about 3M transactions and fit in memory. The history readers and the flood's backlog last about 6 of the 8 s that the payments' p99 covers.
- The subscriptions and the floods of payments were not repeated.

## The default of 10,000 tx/s

| Heavy client | On its gateway | Directly on the validator |
| --- | --- | --- |
| `payment-flood`, before the changes above | **140** | 54 |
| `payment-flood` | 51, 50, 52 | 44, 45, 48 |
| `many-wallets`, before | 48 | 41 |
| `many-wallets` | **137** in the run with the starved host, 53, 47 | 66, 46, 45 |

A second review kept the default. It holds 1.5 times in 9 of the 11 runs with that limit, and 40,000 held it in none. The run with 140 ms coincided with 2.7 GB of disk reads, probably the verification of a snapshot.
It is a tenth of the target load, which these machines can add, and an excess is delayed or refused with a retryable error. It protects against one client only: four tokens or addresses have 40,000 together, and a wallet's token costs little.

## The reproductions and access control

| Script | Unmodified | Cause |
| --- | --- | --- |
| `one_socket_per_subscription.py` | Exits with 0 | |
| `idle_subscriptions_fall_behind.py` | Exits with 0, but shows nothing: all 10,000 subscriptions are refused. With a wrapper that adds `--tuning rpc.access=public`, all are served, at a p99 of 21 ms (5806ce1f) | It sends `X-Real-IP` and no token, as an anonymous client behind the proxy does. Serving that would publish every balance |
| `catch_up_diverges_on_limited_link.py` | Its load needs a participant's key. It exits with 0 on private validators if `MESA` is a wrapper that sets `MESA_ACCESS_KEY=mesa-data/validator-0/key.json` for `mesa bench` | Its validators listen on `0.0.0.0` |

## Failed measurements

- A run beside compilers, at a load average of 80 to 200, timed out even without readers.
- The first runs on the idle machine sent the whole load over one connection, and had a p99 of 1.5 to 7 s, directly too. One thread admits each connection's transactions, and the gateway's was saturated below 100,000 tx/s.
  The same limit applies between a gateway and each validator. The script now sends four shards.
