# A backlog waits before admission, and is refused there

## Problem

The submission queue was bounded by 32 MiB, and the mempool refused only after the signature check. Above the capacity, transactions waited for seconds, a refused nonce left its successors blocked,
and six validators on 18 cores lost throughput and skipped slots. One connection had one batch of 256 in progress, split into three signature batches.

## Design

[The throttle](execution-throttle.md) bounds the chain's backlog, and the lane's limits follow it. The remaining decisions:

| Question | Choice | Why |
| --- | --- | --- |
| Where a backlog waits | In the RPC server's fair queue. A congested node pauses its heaviest connections | That queue already orders tokens, addresses and connections. The outbox knows only wallets, of which a client can have a million |
| When it is refused | As in CoDel: once it has stood above 100 ms for a window timeout, from 40 ms on | Bursts and stalls drain by themselves. The same rule covers a slow chain, a slow CPU and the rate limit |
| One busy wallet on a gateway's connection | The outbox finds its standing backlog, and only that sequence is refused | The decision reads state that verified transactions built, so a forged wallet id changes nothing |
| Successors | A table by connection and sequence, checked against the confirmed nonce | Kept for only 100 to 200 ms, it let a lagging client fill a gateway with 46,000 blocked transactions, and confirmations stopped |
| Whom a gateway refuses | It limits its forwarded transactions by their latency, and pauses its own heaviest connections | A validator could only refuse the gateway's clients at random |
| A busy connection's order | Up to all but one submission thread verify its batches of up to 1,024, and each waits for its predecessor before it inserts | It replaces the pool that split each batch |

## Measurements

`experiments/overload.py`, release builds, loopback, 2M accounts, on 32 vCPUs of an AMD EPYC without AVX-512 IFMA that ran nothing else. Cells list three runs, and the builds alternated.
The host took CPU time during the first run of 0.5.0 and the last new one. Temporary switches turned single changes off. The two-block proof of [the throttle](execution-throttle.md) came later.

Six validators on 18 cores carry about 78,000 tx/s. They get 40,000, then 300,000 for 6 s, then 40,000, beside 1,000 from light clients. Ranges cover the overload's seconds 3 to 6.

| Build | Skipped slots | Confirmed, 1,000 tx/s | Light clients' p99, ms | Refusals' p99, ms | Light p99 in the second second afterwards |
| --- | --- | --- | --- | --- | --- |
| 0.5.0 | 102, 43, 67 | 1 to 145; means 50, 113, 101 | 2,359 to over 4,000 | 606 to 6,849 | Over 3,000 |
| Refusals without the throttle | 60, 91, 56 | 1 to 137; means 62, 94, 95 | 1,851 to over 4,000 | 1,278 to 3,981 | 1,057 to 1,950 |
| The throttle without refusals | 0, 1, 0 | 43 to 75; means 63, 60, 63 | Over 4,000 | 1,524 to 5,931 | 1,073 to over 4,000 |
| **Both** | 0, 1, 0 | 66 to 84; means 77, 74, 72 | 239 to 387 | 132 to 301 | 28 to 31 |

**Unthrottled builds execute more on average**, in long blocks that spread the fixed costs, but seconds late. Against their best mean, the new build keeps only about two thirds.

One validator on 8 cores, with 30,000 tx/s. The other clients' p99 in ms:

| `--heavy-client` | 0.5.0 | New |
| --- | --- | --- |
| None | 18, 19, 21 | 19, 19, 20 |
| `payment-flood` | 394, 389, 375 | 45, 39, 44 |
| `mass-cancels` | Over 3,000, 216, 767 | 59, 71, 58 |
| `many-wallets` | 37, 34, 37 | **46, 47, 50**, and it gets 98,000 to 105,000 tx/s instead of 106,000 to 134,000 |

| Single runs | 0.5.0 | New |
| --- | --- | --- |
| One connection to that validator, offered 250,000 tx/s | 117,000 to 132,000 | 157,000 to 172,000, and 130,000 to 160,000 on a later build |
| One connection to a gateway of 8 cores, offered 200,000 | 91,000 to 103,000 | 86,000 to 117,000 |
| Six connections to it, offered 150,000 | | 127,000 to 142,000 |

The pipeline's own gain is unknown: the runs with its switch were bound by the gateway's rate limit per token.

## What stands in the way

- **Light clients miss 150 ms when the validators lack cores.** The worker threads wait about 2.5 times as long as they run, and at 70,000 tx/s without any overload the p99 is already 74 to 259 ms.
- **In the overload's first two seconds, over 1% of the light clients' transactions were missed** in two of three runs. The probable cause is the outbox's own refusal of a long round, which knows no connections.
- **Refusals miss 100 ms.** The queue's 40 ms count twice when a client hedges a refusal, and the RPC threads wait for cores. Through a gateway, the slowest 1% took 1 to 3.5 s, for an unknown reason.
- **A gateway took about 48 µs per transaction**, of which 13 are admission, and a refusal about 8. At 200,000 tx/s it would need ten of these cores. State reads, which are not prefetched, were 6% of admission with 2M accounts.
- **A validator with 12,000 tx/s spent about 30 µs on each admission**, probably because a batch then has about ten signatures. Collecting for 2 ms while leaders throttle is untried.
- With 1,000 markets at 1.8 times the capacity, light clients had 133 to 190 ms, and 455 to 831 while the host took CPU time. The makers' own p99 was 0.5 to 2.7 s.

## Nonce gaps on a gateway

An overload left 37,195 transactions pending behind refused nonces. The table of successors forgot a refusal after a while, and then they were admitted as blocked until they expired.
Now a gateway refuses every transaction behind a missing nonce while its source has been overloaded recently. That needs no memory per refusal. When validators refuse a nonce, the gateway also drops its successors.

| Build | Pending after 32 clients that retry have offered about three times the capacity |
| --- | --- |
| Before | 62,000 to 64,000 |
| Gaps are refused for 5 s after an overload | 3,300 to 60,000. Refused successors are so cheap that the overload ends, and the 5 s pass while the clients still send |
| Every 1,000 refusals restart the 5 s, for up to a minute | **0 and 0**, and a later light load had no refusal |

The last two runs offered 150,000 tx/s to a gateway with `core_count = 3`, on a host with a load average of 90 to 150. They missed the other targets: the refusals' p99 was 0.2 to 5.8 s, and the light clients' 0.15 to 3.3 s.

On a quiet machine without IFMA, a gateway of 8 cores was offered 200,000 tx/s by six clients that do not retry. It admitted 108,000 to 133,000 at 55 to 59 µs each, against 102,000 to 145,000 before.
Refusals had a p99 of 300 to 400 ms in the first two seconds, and then of 85 to 100. With IFMA and 8 pinned cores it admitted 168,000 to 183,000 at 31 µs, with a light clients' p99 of 45 to 68 ms, and refusals in 54 to 62 ms from the fourth second. A second run on a contended host had 23,000 to 98,000.
The gateway still verifies each signature that it admits once more when it executes the block.

Without its rate limit, beside 20,000 tx/s with a p99 of 18 and 21 ms, `payment-flood` raised that to 47 and 38, `many-wallets` to 34 and 36, and `nonce-gap` to 17 and 22. So a flood can still more than double it.
