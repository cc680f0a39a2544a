# Fairness among RPC clients

## Problem

Every resource of the server was one pool with one FIFO queue. One client that followed the manual's retry stalled a validator's other clients for over 10 s, because each
resubmitted transaction was looked up on disk on the admission thread. Four slow readers made all history reads fail, 32 connections took all subscriptions, and 511 idle
sockets locked everyone out. Quotas by address alone cannot fix this: behind a proxy, and in every local test, all clients have one address.

## Decisions

| Resource | Options | Choice |
| --- | --- | --- |
| Thread time | A rate limit per connection; round robin by job; virtual time by cost | Virtual time, by address and then by connection. A rate limit needs a number that fits no client, and jobs differ in cost by 10,000 times |
| Lookups of retries | A cache of recent receipts; the read threads | The read threads, 64 lookups per turn. A cache helps only recent retries, and leaves the slow path on the admission thread |
| Invalid signatures | Close the connection; charge it | Charge it. A proxy's connection may carry others' payments. Batches take 32 transactions from a new connection, 8 after an invalid signature, and 256 once it has sent valid ones |
| Held memory, subscriptions, awaited outcomes | A fixed quota; "less than what is free"; the same with a reserve | With a reserve. A fixed quota of 1/512 is too small for one busy gateway. Without the reserve, greedy clients that never release halve the rest each, and 12 of them exhaust 2,048 |
| Connections | Refuse the newcomer; evict | Evict the idlest of the address that has the most. One that awaits something counts as idle for at most 1 s: ranking it as never idle would let sockets with one subscription each displace active clients |
| Expiry of awaited outcomes | One scan of the table; an index by expiry slot; 64 shards | Shards, with about 4,096 watchers per block. An index costs every transaction an entry that outlives it |

The alternatives were rejected by reasoning, and only the choices were built. Two details of the queue came from working through its tests' cases:

- If the mean virtual time is that of the last job served, a stream of new connections holds it still and starves old ones. It therefore advances by each job's cost divided by the active members.
- Busy connections that began with the same credit as a light one keep it, and tie with it. They lose 1/32 of each job's cost until they reach the mean.

## Measurements

Four local validators with `core_count=2`, on 32 shared cores at load averages of 30 to 180, one run each. The released build is `--release`, and the new one is a development build
that also has the lock-free store. A probe sends 50 payments a second through each of two validators, and the heavy client uses only the first. The machine's noise exceeded the
effect in the new build, so the second validator is the control. Values are the probe's p99 in ms, through the first / the second validator.

| Heavy client | Released | New |
| --- | --- | --- |
| Resubmits 20,000 executed transfers (it took 18.2 s, and now 0.6 s) | 18,014 / 110 | 43 / 35 |
| Retries 2,048, 16 calls in flight | 11,003 / 43 | 97 / 93 |
| 2,048 copies of an executed cancel-all, 8 in flight | 19,848 / 79 | 75 / 65 |
| 2,048 invalid signatures, 16 in flight | 582 / 79 | 235 / 227 |
| 1 MiB of parameters, 4 in flight | 204 / 53 | 78 / 62 |
| Batches of 100 `getRawBlocks`, 2 in flight | 2,080 / 83 | 93 / 76 |
| Batches of 100 `getBalances` of 1,000, 4 in flight | 193 / 55 | 127 / 70 |
| `getBook` on 250,000 levels, 16 in flight | 181 / 79 | 159 / 162 |
| Book snapshots in a loop | 199 / 59 | 42 / 45 |
| `getHistory` of 1,000, 16 in flight | 82 / 76 | 191 / 108 |
| Four slow HTTP readers | 1,799 / 99, and others' reads refused | 121 / 120, none refused |
| 32 connections subscribe to everything; 600 idle sockets | Others refused | Others served |

Heavy readers now get less: 272 history pages against 720, and 7 batches of raw blocks against 74, since a connection has two threads at a low priority.

The two rows at 1.8 times their control were repeated three times, alternating with an idle control, at a load average of about 150:

| Phase | p99 in ms, first / second validator |
| --- | --- |
| Idle | 39 / 41, 36 / 35, 34 / 36 |
| `getHistory` of 1,000, 16 in flight | 51 / 46, 51 / 51, 56 / 47 |
| Batches of 100 `getBalances` of 1,000, 4 in flight | 107 / 47, 111 / 45, 59 / 48 |

**The batches missed the target of 1.5 times the control.** The first guess was a priority inversion on the queue's lock, but read threads at normal priority were no better. The runtime
thread, of which `core_count=2` has one, spent about 9 ms of CPU per batch: it scanned 400 kB of JSON twice, queued 200 jobs and wrote 7 MB. That time was outside the fair queues.
[Large messages](#large-messages) has the fix.

`measure_server 100000 50` gives the server's CPU time per streamed transaction, with both builds running at once at load averages of 110 to 200:

| Build | Median of 8 runs, in us: connection, admission, matching |
| --- | --- |
| Released | 1.00, 1.41, 0.35 |
| New, with id prefixes in outcomes | 1.08, 1.44, 0.43 |
| New, with `base64-simd` (4 runs) | 0.92, 1.26, 0.42, against 0.89, 1.26, 0.40 without it in the same runs. Not kept; it replaced one call of `decode_vec` |

Runs of one build differ by up to 40%, so only the 0.08 us for the id prefixes is likely to be real. Matching was first timed by the wall clock, which showed a doubling that was waiting for a core.

## Large messages

| Option | Result |
| --- | --- |
| Parse on a read thread, and write in slices with a yield between them | Not built. Frame copies and system calls, which hyper and tungstenite make, would stay on the runtime |
| Move the connection to a second runtime at a low priority | Not built. Its FIFO queue would put one 40 kB read behind every heavy connection's 9 ms |
| Make each poll a job of the read pool | Not built. A connection's writes would wait behind its own disk reads |
| Make each poll a job of a second pool with its own fair queue | Chosen. It covers whatever the libraries do within a poll, for HTTP and WebSockets alike |
| Select connections by the duration of their polls | Not built. On a busy machine a preempted poll looks long, and would demote a light client. Byte counts are exact |

A connection is on the pool while its requests in progress total over 32 KiB, or it has an unsent response over 32 KiB, or a batch of over 16 calls. Valid `streamTransactions` calls and their outcomes do not count.
A stream's first batch does pass through the pool if it is large, since its method is unknown before it is parsed.

`mesa bench --wallets 3000 --seconds 8 --warmup-seconds 1 --rate 2000 --heavy-client large-batches --rpc ...` ran against a fresh `mesa cluster --tuning core_count=2` of four validators on loopback.
Both builds are development builds, run alternately on 32 shared cores. Each cell is the p99 in ms through the first validator / the median of the other three.

| Data, load average | Before | After | After, without the heavy client |
| --- | --- | --- | --- |
| Disk, 38 to 70 | 63 / 29 | 85 / 65 | 31 / 32 |
| | 87 / 48 | 938 / 944 | 41 / 39 |
| | 86 / 58 | 101 / 90 | 36 / 36 |
| | 1,127 / 1,134 | 53 / 54 | 47 / 50 |
| | 75 / 36 | 73 / 75 | 26 / 27 |
| | 59 / 40 | 36 / 33 | 31 / 31 |
| tmpfs, 108 to 127 | 58 / 40 | 44 / 41 | 71 / 74 |
| | 184 / 104 | 61 / 67 | 40 / 36 |
| | 55 / 33 | 39 / 35 | 34 / 35 |
| | 49 / 35 | 36 / 37 | 25 / 25 |

- Against the other validators in the same run, the median ratio fell from 1.58 (at most 2.16) to 1.03 (at most 1.31).
- The runtime thread's CPU time per batch, less that of the run without the heavy client, fell from 7 to 12 ms to 1 to 2.5 ms. The rest is probably wake-ups, each of which passes through the runtime. The batches per second are the same.
- The first validator's median is still 0 to 3 ms above the others', against 5 to 10 ms before.
- **Against the separate runs without the heavy client, 1.5 times is not shown.** It held in 5 of 10 pairs. In the others all four validators were slow alike. The heavy client keeps three more cores of the shared machine busy,
  and compilers ran beside the disk runs. One guess was a priority inversion through the pool's low priority, but four tmpfs runs at normal priority were no better: 55 / 57, 49 / 48, 47 / 44 and 50 / 46. It needs separate machines.

Streams are not slowed. At `--rate 30000` on tmpfs, the runtime thread used 780, 590, 740 and 650 ms before, and 770, 560, 680 and 660 ms after. The pool used none.
The medians were 19, 28, 19 and 24 ms before, and 20, 27, 17 and 18 ms after. Three earlier pairs on disk, beside a compiler, had 18, 104 and 65 ms before, and 22, 6,488 and 87 ms after, on all validators alike.

What remains on the runtime: reading the first large frame after a small one, and parsing it if the connection also streams. Large `submit` and `submitAndWait` calls now have the pool's low priority.

## Many small requests

`many-wallets` keeps up to 1,600 `submitAndWait` calls of 32 transactions in flight on one connection. No message of it is large, so their results were built, checked and encoded on the runtime,
in front of every other connection. A connection's requests in progress now count as one message. Two options were not built. Encoding every result on a read thread costs a single payment a thread switch,
and leaves the parsing and the records on the runtime. A total per address would demote every client of a proxy, so one address can still load the runtime from many connections of under 32 KiB each.

`mesa bench --local 1 --tuning core_count=8 --wallets 3000 --seconds 5 --warmup-seconds 1 --rate 5000` ran in development builds on 32 shared cores, at load averages of up to 101.
One run of each row had `--read-rate 500`. A finalized read needs the runtime but no new block, so it separates the two. Times are in ms.

| Heavy client | Runs | Confirm p50 | Confirm p99 | Read p99 | CPU of the `rpc` threads |
| --- | --- | --- | --- | --- | --- |
| `many-wallets`, before | 4 | 76 to 88 | 241 to 392 | 124 | 3,870 to 5,950 |
| `many-wallets`, after | 4 | 16 to 28 | 151 to 331 | 10 | 840 to 1,790 |
| `hold-flood`, before | 2 | 13, 23 | 382, 258 | 6 | 1,560, 640 |
| `hold-flood`, after | 2 | 23, 57 | 173, 341 | 11 | 1,440, 590 |
| `large-batches`, after | 2 | 12, 13 | 22, 28 | 8 | 1,910, 1,240 |

- Without a heavy client, p50 is 11 and p99 is 23. At 20,000 finalized reads/s, the reads' p50 and p99 are 2.7 and 10.5 before, and 2.5 and 9.0 after.
- `many-wallets` itself gets less: 145,000 to 258,000 transactions against 256,000 to 406,000.
- **The confirm p99 is still far over 1.5 times the control**, as it is beside `payment-flood` (380). Reads are fast, so it is not the runtime. An untested guess is that bursts of 16,000 or more
  transactions make large blocks, which execute slowly on the loaded machine.
- `hold-flood` and `large-batches` were already on the pool, and do not delay the runtime. `large-batches` is harmless on loopback, which points to the uplink on separate machines.
  A cap on the rate of large responses was not built: it would have to be under that client's 80 MB/s, and would also cap audits and payouts. Fair queueing on the host's interface needs no such cap, but was not tried.

## Why JSON-RPC uses no library

HTTP, WebSocket and JSON come from hyper, axum and serde. What is written here is the envelope and the routing, about 450 lines in `request.rs`, `responder.rs` and `dispatch.rs`.
`jsonrpsee` was not benchmarked. It would replace those lines and `session.rs`, but its server owns the connection loop, and the API depends on four things in that loop:

- The protocol has notifications that belong to no subscription (`outcomes`, `refusals`, `finalized`), subscription numbers that the client chooses, and `streamTransactions` without an `id`.
  A library's subscriptions have server-chosen ids and a fixed envelope, so released clients would break.
- Limits count bytes until they are written, across a connection's calls and notifications. A limit on the number of queued messages admits 128 bytes or 6 MB each.
- A session stops reading at 8 MiB of requests, and hands streamed batches to admission in order without a task per call.
- Finalized reads that arrive together share one barrier on the connection's task ([finalized-reads.md](finalized-reads.md)).

## Each heavy client on 40 machines, before lanes

One [heavy client](../docs/benchmarking.md#heavy-clients) on the first validator, beside 50,000 tx/s. One run of 12 s each on commit `a60711c`, without the history check. No other client was refused.

| Heavy client | Its transactions per second | Others' p99 | Others' p99 on its validator |
| --- | --- | --- | --- |
| None, before and after the others | | 58, 68 | 51, 55 |
| `retries`, `invalid-signatures` | 0 | 55, 54 | 45, 44 |
| `nonce-gap`, `expiring-gap` | 0 | 53, 64 | 45, 47 |
| `unpaid-fees` | 155 | 54 | 48 |
| `crossing-requotes`, `mass-cancels` | 64,000, 56,000 | 53, 65 | 50, 57 |
| `mass-opening`, `book-flood` | 64,000, 68,000 | 62, 58 | 59, 56 |
| `hold-flood` | 67,000 | 63 | **111** |
| `payment-flood`, `large-settlements` | 68,000, 2,600 | 77, 64 | 64, 53 |
| `many-wallets` | 82,000 | 87 | **169** |
| `large-reads`, `proofs-and-history` | | 52, 59 | 46, 49 |
| `slow-reader`, `idle-connections` | | 58, 64 | 48, 74 |
| `large-batches` | | 74 | **148** |

The three bold figures exceed 1.5 times the control, and their causes have not been isolated. A second run of `hold-flood`, for 30 s on `6c373e5` and other machines, gave 107 for all others and 128 on its validator,
against 62 and 70 without it. `large-batches` draws about 80 MB/s from its validator, which may fill that machine's link.
