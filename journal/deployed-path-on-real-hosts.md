# The deployed path on real hosts

## The first run's questions

One machine of 32 cores cannot answer these, because 40 validators need about 160 cores at the peak rate, and the costs per peer matter:

1. Where does the time go under the national load, through two TLS gateways per site? The figures of 0.5.0 had no TLS and another workload.
2. Has the throttle lowered the ceiling of 510,000 tx/s, and what do the idle cores wait for there?
3. What limits `many-markets`, now that the auditor is faster?

The smallest network that answers them is the target's: 40 validators, 10 gateways, 10 load hosts and a checker. The state is small, because a node still holds three copies of it.

## The second run's questions

1. Does the new throttle keep the rate at and above the ceiling, and which thread policy removes the idle cores?
2. Which is best on real links: direct lanes, site relays, or one origin per site? Do detours keep 150 ms?
3. Do 200M wallets fit a machine of 32 GiB and 24 GB of disk under load, and how long does a restart take from a cold disk?

## Method

`deploy/benchmark/run.py` on 61 virtual machines of 8 vCPUs and 32 GiB (AMD EPYC, AVX-512 IFMA), with the round trips of `docs/sites.json`, TLS and private nodes. The two runs had different machines. Their hosts are shared, and the
network's tunnel takes about one core. **Every figure is from one load.** Times are in ms, and a range spans the ten load hosts. A refusal counts as a miss, so a host with over 1% of them has no p99.

## The first run: a collapse

Commit `97be98ce`, with 3M wallets and 1,000 markets. A serial replay of 23.4M receipts found no violation.

| Load | Confirmed | p99 |
| --- | --- | --- |
| `national` without ids, 100,000 tx/s, 4 reads per write | All but 419 | 113 to 218. The reads waited for seconds |
| The same at 300,000, without reads | 151,000 | Misses |
| Reference, directly, 400,000; without hedging | 123,000; 161,000 | Misses |
| The same on 0.5.0, on these hosts, with 12 markets and without TLS or gateways | All | 317 to 906 |

That control is not like for like. The one that would be, this build on its directories, confirmed nothing, although the validators were `ready` and refused nothing. Its cause is not known.

Three causes were found, and **each was first taken for the whole**: [the throttle](execution-throttle.md#the-collapse-on-real-machines); hedging, because 320 clients each had a burst of 8,192 copies; and [a leader's packing](idle-cores.md) of 30 to 130 ms
under a backlog, which timed its window out. With all three fixed, the reference load of 400,000 still confirms only 139,000 at full size.

## The second run: routes and gateways

Commit `43963cfe`, with 3M wallets, at 100,000 tx/s. The checker followed the chain, but the nodes were stopped before it had compared the outcomes, so these loads are unchecked.
[Relays](site-relays.md) and [detours](detours.md) have their figures. Through gateways, `national` had 88 to 160, and 104 for the median second. No [thread policy](idle-cores.md) moved that.

## Full size: where the time goes

`national` with ids, 200M wallets, 400M accounts and 1,000 markets, without reads. The blocks are on a loop device, which doubles an fsync. The last three columns are of `c4e19eb6`, 50 s to 4 minutes after a restart of all nodes,
so the first of them probably includes the start's scan.

| | 100,000, `57518f44`, 55 s | 100,000, `c4e19eb6`, 30 s | 150,000, 20 s | 200,000 directly, 20 s |
| --- | --- | --- | --- | --- |
| Confirmed per second | 90,901 | 99,287 | 121,828 | 131,931 |
| Submitted / refused / timed out | 5,498,397 / 418,686 / 0 | 2,999,659 / 7,565 / 0 | 2,999,659 / 519,544 / 0 | 3,997,970 / 1,221,114 / 31 |
| **The limit:** distance alone, with two rounds | 41 to 48 | 41 to 48 | 41 to 48 | 41 to 48 |
| p50 | 78 to 449 | 86 to 102 | 104 to 311 | 711 to 1,006 |
| p99 | 99 to a miss | 152 to a miss | a miss | a miss |
| The longest gap | 256 | 197 | 178 | 297 |
| A mean transaction: lane + ordering + ACKs + votes | 5.5 + 27 + 20 + 20 | 5.8 + 29 + 21 + 26 | 7.1 + 30 + 21 + 35 | 134 + 250 + 25 + 368 |
| The slowest 1% | 7.8 + 45 + 18 + 35 | 7.2 + 84 + 22 + 83 | 19 + 84 + 18 + 75 | 2,002 + 2,078 + 26 + 415 |
| Their causes | `late_inclusion` 30%, `origin_execution` 29%, `late_block` 29% | `abandoned_block` 22%, `late_inclusion` 20%, `origin_execution` 16% | `origin_execution` 28%, `skipped_slots` 27%, `late_inclusion` 16% | `lane_wait` 56%, `skipped_slots` 40%, `abandoned_block` 3% |
| From a block's arrival until acked: half / 90% / last | 3.3 / 8.5 / 30 | 3.6 / 5.7 / 11 | 3.4 / 6.0 / 7.5 | 3.7 / 5.0 / 22 |
| Until executed twice | 13 / 52 / 1,678 | 23 / 109 / 992 | 26 / 102 / 416 | 165 / 491 / 3,631 |
| Until confirmed | 39 / 61 / 1,679 | 45 / 112 / 995 | 52 / 107 / 426 | 324 / 497 / 3,635 |
| The long tail, from 90% to the last | 1,619 | 883 | 318 | 3,138 |
| Until 90% have confirmed, the median validator computes or waits for a core | 21% | 20% | 24% | 33% |
| It waits for the certificate and one fsync | 25% | 9% | 11% | 1% |
| It waits for the others' votes | 18% | 11% | 13% | 31% |
| It is done, and the slow ones are not | 36% | 60% | 52% | 35% |
| One fsync | 1.8 | 1.9 | 1.8 | 2.0 |
| Its process: cores running / threads waiting for a core | 3.2 / 3.1 | 3.6 / 4.9 | 3.8 / 5.6 | 4.5 / 9.8 |
| Of those, the threads that send and receive | 0.29 | 0.29 | 0.28 | 0.23 |
| Its busiest threads, in cores | `executor` 0.58, `auditor-hash` 0.51, `net-io` 0.29, `worker` 0.26, `guard-verify` 0.24 | `executor` 0.70, `auditor-hash` 0.54, `net-io` 0.29, `worker` 0.29, `guard-verify` 0.28 | `executor` 0.77, `auditor-hash` 0.60, `worker` 0.33, `guard-verify` 0.29, `net-io` 0.28 | `executor` 0.88, `auditor-hash` 0.67, `worker` 0.53, `rpc` 0.39, `rpc-submit` 0.31 |
| Its machine's idle cores | 3.1 | 2.6 | 2.6 | 1.8 |
| Mbit/s sent, and MB/s written | 262, 40 | 278, 43 | 265, 51 | 378, 51 |
| Bytes between sites per transaction | 1,960 | 1,880 | 1,819 | 2,619 |
| The last validators: until executed / stolen cores / cores running | host 16: 1,678 / 3.3 / 2.9, host 21: 496 / 1.2 / 3.8, host 5: 113 / 0.16 / 3.3 | host 9: 992 / 1.8 / 3.9, host 21: 360 / 0.70 / 4.6, host 36: 126 / 1.6 / 4.0 | host 5: 416 / 0.18 / 4.2, host 21: 257 / 0.40 / 4.4, host 16: 225 / 1.5 / 3.8 | host 21: 3,631 / 2.9 / 3.5, host 5: 639 / 0.16 / 4.5, host 29: 576 / 1.3 / 4.3 |
| The correlation of that time with the stolen cores | 0.71 | 0.56 | 0.27 | 0.89 |
| Validators: median stolen cores / most / peak GiB | 0.22 / 3.3 / 22 | 0.41 / 1.8 / 23 | 0.24 / 1.7 / 23 | 0.22 / 2.9 / 23 |
| Gateways: the same | 0.52 / 2.5 / 22 | 0.51 / 0.98 / 23 | 0.28 / 1.4 / 23 | 0.24 / 1.4 / 23 |
| A gateway's cores running | 3.5 to 4.7 | 4.2 to 4.7 | 4.2 to 4.9 | 3.0 to 4.6 |
| Load hosts: stolen cores | 0.02 to 0.95 | 0.01 to 0.62 | 0.01 to 0.31 | 0.05 to 1.2 |
| Their lateness at p99 | 1.2 to 5.1 | 1.1 to 3.2 | 1.1 to 3.4 | 2.5 to 5.5 |

In the first column, four sites had 99 to 114. The fifth site's gateways lagged, and refused 39% of its load. A serial replay of that column and three further loads of `57518f44` found no violation in 17.5M receipts and 9.7M balances. The later loads are unchecked.

| | Measured | Target |
| --- | --- | --- |
| Peak resident memory of a validator or a gateway, before any rotation | 22 to 23 GiB | 24 |
| The state on disk, before any rotation | 9.1 to 9.9 GiB | 22 GB at its peak |
| The genesis, mostly deriving keys | 235 to 428 s | |
| From SIGKILL to serving, cold, at 100,000 tx/s; without load | 26, 26 and **40 s**; 13, 17 and 22 s | 30 |
| The same for all 50 nodes at once, without load | 16 to 24 s for the validators | 30 |
| An empty validator at 100,000 tx/s | 180 s | 300 |
| An empty gateway | It had its state after 63 s, but **caught up only after the load had ended** | 300 |
| The other sites' p99 while three validators restart; while two empty nodes sync | 167 to a miss; 136 to a miss | 150 |
| Finalized reads at 4 per write, p99 | 833 to a miss | 70 |
| 300,000 tx/s offered through gateways | Most were refused. One site's gateways were still `catching_up` from the previous load | All |

No rotation ran, because 37M transactions wrote under 2 GB of changes.

## What stands in the way

**The two executors' wall time per block.** The network carries about 130,000 tx/s of this load, against 300,000.

- At 100,000 tx/s and 3M wallets, the auditor's stage takes 5.9 ms of each 10 ms slot, and the primary's 5.1. In long blocks that falls only to 4.0 and 2.4 us per transaction. 300,000 tx/s need under 2.5 on the 27th fastest machine.
- At full size the primary's threads take 6.7 us of CPU per confirmed transaction, and the auditor's hashing 5.1. The profile is flat: BLAKE3 is a fifth of the primary's, and most of the rest is reading siblings, tree levels and the overlay, probably cache misses.
- A gateway runs both executors too, beside its clients, so it lags first. Two slow gateways then refuse a whole site. Gateways that apply the confirmed changes and verify them by the auditor's tree alone would avoid that, and are untried.
- 2.6 to 3.1 cores stay idle, because each stage is a short fork and join that waits for its slowest thread. Hashing one block while the next one runs, in the primary too, is untried. So is a slot of 16 ms, which would spread the cost of the trees' upper levels.
- Above the capacity, the blocks get long and windows time out, so the slowest 1% wait for seconds in their lane instead of being refused.
