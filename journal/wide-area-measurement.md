# Measuring latency across sites

## Problem

On 40 virtual machines in five sites, `ff3b092f` had a p99 of 206 to 238 ms at 100,000 tx/s, against a target of 100. Nothing showed where that time went.
The slowest validators differed from run to run, and the simulator predicted a gain from removing collectors, which lost on the machines. Latencies below are p50 / p99 in ms.

## Emulating sites on one machine

| Option | Result |
| --- | --- |
| netem | The kernel lacks it, and it needs root |
| A delay queue inside the transport | Not built. It is the cheapest, but a released binary lacks it, and every new transport would need its own |
| A TUN device in a network namespace | It has the kernel's real TCP, and carries UDP. It needs root or user namespaces, and handles every segment and acknowledgement. Used only as the reference below |
| **Relay threads in the benchmark, with a model of TCP** | Chosen. Validators only get other addresses, and each connection has its own losses, so separate connections can be compared. Datagrams need a UDP socket beside each listener, which is not built |

A relay polls every 150 us, because epoll's timeouts are whole milliseconds and a wake-up per write would cost the sender.

| Validators, tx/s | Machine of 32 cores | Latency | Error of the delays |
| --- | --- | --- | --- |
| 10, 10,000 | Load average 87, mostly compilers at idle priority | 56 / 76 | 0.2 / 2.4 |
| 20, 20,000 | Otherwise idle, about 5% steal time | 72 / 100 | 0.5 / 4.1 |
| 40, 10,000 | Otherwise idle, about 20% steal time | 333 / 1,006 | 10.5 / 104 |
| 40, 5,000, slots of 40 ms | Load average 77 | 95 / 134 | 0.8 / 9.2 |

**Wrong guess:** we expected the relay's cost to be the limit. With 40 validators it took 1.9 cores, and the validators took all the rest.
The report therefore states the error. Accurate delays for 40 validators with slots of 10 ms have not been shown.

### Packet loss

Three connections wrote in both directions through a TUN device that delayed and dropped packets, at a load average of 80. The cells are the p99 / p99.9 of a write's one-way time.

| Round trip, loss, writes | Kernel, CUBIC | Kernel, BBR | Model, CUBIC | Model, BBR |
| --- | --- | --- | --- | --- |
| 20, 0.1%, 3,750 bytes every 10 ms | 19 / 42 | 40 / 81 | 14 / 36 | 10 / 37 |
| 20, 0.5% | 46 / 95 | 50 / 87 | 35 / 44 | 35 / 44 |
| 38, 0.5% | 419 / 484 | 121 / 172 | 76 / 145 | 67 / 71 |
| 2, 0.5% | 9 / 16 | 10 / 17 | 4 / 7 | 4 / 7 |
| 20, 2%, 200 bytes every 40 ms | 80 / 271 | 74 / 128 | 76 / 250 | 75 / 217 |

The model is optimistic, most of all near CUBIC's rate limit. The first version grew the window once per burst instead of once per segment, which halved that limit; this comparison found it.
With 10 local validators at 10,000 tx/s, 0.5% loss under CUBIC raised 56 / 76 to 77 / 181 (load average 79). The default is BBR, which the measured machines use. Its model has no window and no pacing.

## Tracing

Histograms per stage cannot say what the slowest transactions waited for, and clocks differ between machines. So the origin follows whole transactions on its own clock.
One validator's slowest 1% is not the network's, so it exports sums by latency bucket, which the benchmark merges. The thread takes 0.14 to 0.18% of a core at 20,000 tx/s.

## Why the slow validators are slow

We wrote down two questions, because the development machine, at load averages of 70 to 216, could not compare builds:

1. On one idle machine, with the same injected starvation, are a slow validator's clients slower on `ff3b092f` than on `4bffb0f`?
2. On separate machines, is the cause the host, page faults, the idle scheduling class or work after a start? What does a frame cost? One machine in eight had been slow, so 20 contain one with a probability of 93%.

Both took 33.4 core-hours. The second had 20 validators of 8 vCPUs with AVX2, 20M accounts, 50,000 tx/s for 15 s, and a new network for each of nine alternated runs.

| Three runs each | `4bffb0f` | `ff3b092f` | With tracing |
| --- | --- | --- | --- |
| One machine, 20 validators, `starve:2`: p99 | 129, 143, 75 | 121, 121, 66 | 100, 83, 65 |
| Its slowest validator's p99 | 172, 210, 130 | 181, 163, 119 | 160, 162, 132 |
| 20 machines: p99 of the slowest of five client machines | 169, 161, 317 | 192, 178, 156 | 110, 278, 106 |
| That of the median client machine | 94, 79, 102 | 134, 73, 101 | 82, 122, 90 |
| The median validator's share of its 8 cores, % | 33.5, 33.1, 32.7 | 33.5, 33.4, 33.2 | 33.4, 33.3, 32.8 |
| The workers' class on those machines | Idle | Idle | Nice 10 |

**No regression shows**, although three runs with this spread cannot exclude a small one. The one machine's steal time fell during its runs, which favors the later columns.
The clients' full reports were too large to fetch, so the per-validator figures are the validators' own.

**The hosts are the cause, in two ways.**

- **Steal time comes and goes.** The median machine had 3 to 7%. In eight of nine runs, one to three had 26 to 56%, and six different machines did so. A real-time thread on them was paused for up to 27% of the time, and for up to 55 ms at once.
  The p99 from a block's arrival to its execution was then 53 ms to over 2 s, against 17 to 22 on the median machine.
- **Two machines had slow cores in every run.** They hashed the same blocks 1.4 to 2.5 times as slowly, mostly without more steal time. Busy sibling hyperthreads would explain that; a guest cannot see them.

| Suspect | Evidence |
| --- | --- |
| Pauses, slow cores, steal time | Rank correlations with that p99, over 180 samples: 0.89, 0.91 and 0.72 |
| Page faults | At most 15 a second; correlation 0.10. Faults in the host's page tables are invisible to the guest |
| The validator's own clients | Correlation with their rate -0.02 |
| The idle class | Slow machines appeared with nice 10 too |
| Work after a start | Mean steal time stayed between 7.6 and 8.7% in all 15 seconds. No longer run was made |

**Frames cause steal time**, presumably because every wake-up of a halted vCPU waits for the host. Each machine broadcast 200 bytes over 38 connections, without a validator. The median machine:

| Frames sent per second | 380 | 1,900 | 3,800 | 7,600 | 11,500 | 15,200 |
| --- | --- | --- | --- | --- | --- | --- |
| Busy cores | 0.19 | 0.47 | 0.79 | 1.44 | 1.60 | 1.68 |
| Stolen cores | 0.03 | 0.19 | 0.36 | 0.92 | 0.75 | 0.84 |
| Round trip | 4.1 / 10 | 3.9 / 13 | 4.1 / 15 | 5.8 / 19 | 6.5 / 27 | 8.2 / 29 |

A frame and its receipt take about 200 us, of which the process sees 29. At 3,800 a second, frames of 4,000 bytes added 0.11 cores and 1 ms.

The same machines in five sites, at 100,000 tx/s, had 88 / 237 and 88 / 249 at the origins:

| Two runs | Lane | Ordering | Certification | Voting | Execution | Admission and publication |
| --- | --- | --- | --- | --- | --- | --- |
| Mean | 3; 3 | 37; 38 | 25; 25 | 27; 27 | 3; 2 | 1; 1 |
| The slowest 1 to 2% | 22; 4 | 130; 170 | 23; 23 | 63; 69 | 34; 25 | 3; 25 |

**57% of that tail had first been in an abandoned block**, and the median validator's p99 was 216 and 224. Across sites, a slow machine delays everyone, not only its own clients.

## The simulator

This is the final comparison, as p50 / p99 in ms, against 40 validators of `ff3b092f` with an `mtu` of 60,000. Ranges are over runs or seeds for AVX2, and over the sites for AVX-512.

| Machines | Case | Real | Predicted |
| --- | --- | --- | --- |
| AVX2, contention 1.8 | One site, 50,000 tx/s | 45-48 / 143-217 | 44-45 / 112-128 |
| | `docs/sites.json`, 100,000 tx/s | 100-104 / 206-238 | 99 / 207-262 |
| | The same without collectors | 105-106 / 254-289 | 112-114 / 308-356 |
| | With collectors, and a site is lost | p99 159-300, by site | 111 / 337 |
| AVX-512, contention 2.4 | One site, 50,000 tx/s | 60-71 / 163-428 | 64 / 168 |
| | Round trips of 10 to 39 ms | 113-127 / 236-425 | 112 / 326 |
| | The same at 200,000 tx/s | 177-190 / 554-934 | 165 / 695 |
| | 50,000 tx/s and 0.5% packet loss | 137-162 / 385-449 | 118 / 235 |
| | 50,000 tx/s, and a site is lost | 130-143 / 560-599 | 112 / 261 |
| | Round trips of 10 to 66 ms, 50,000 tx/s | 167-183 / 331-468 | 133 / 255 |

The structure and the costs come from the 20 machines. Only the contention was fitted to the runs of 40, on each set's row for one site.
Those sets' matrices of 10 to 39 and 10 to 66 ms were not kept, so `docs/sites.json` was stretched to them, and their MTU is assumed. The predictions of a lost site ran for 20 s, and the real ones for 40 and 50.

The other rows are **not strictly held out**: we saw them twice before the final model.

| Version | Five sites, 100,000 tx/s (real 100-104 / 206-238) | 200,000 tx/s (real 177-190 / 554-934) |
| --- | --- | --- |
| The first, strictly held out | 106-108 / 2,809-4,591; the median validator's p99 179-263, against a real 153-202 | 242 / timeout |
| Clients fail over, as real ones do | 107-108 / 320-342 | It collapsed |
| A starved machine's slowdown and a byte's cost no longer count pauses and contention twice | 99 / 207-262 | 165 / 695 |

Every version predicted that removing collectors loses. The final one overstates it: 14% at p50, against a real 4%. For the 20 machines it gives 33 / 101 in one site and 86 / 200 in five.
It misses p99 under faults. For packet loss, the TCP model is optimistic: p99 is 213 with CUBIC and 235 with BBR, against a real 385 to 449. For a lost site, we did not find the cause.

## What this suggests

These are predictions for 40 validators in five sites at 100,000 tx/s.

| Machines | Collectors | Broadcast |
| --- | --- | --- |
| As measured | 99 / 207-262 | 112-114 / 308-356 |
| None slow or starved | 86 / 116 | 97 / 133 |
| Also a sixth of the contention | 71 / 95 | 63 / 86 |

**Slow machines** account for about 110 ms of p99, so they come first.

- A window that is abandoned after it began is the largest measured cause. Declining it beforehand is cheap. The validator's own late wake-ups and steal time are a usable signal.
- Slow cores show in neither, so execution lag must count too. The affected machines change within a minute, so the decision must expire as quickly.
- Hedging helps only an origin's own clients. On the 20 machines, the `origin_*` causes had at most about 40% of the traced tail in one site, and 15% in five. The simulator, which also sees the wait before admission, gives 75 to 98% and 20 to 55%. The benchmark's failover needs 200 ms of silence, which a merely slow validator never has.

**Distance.** Healthy machines still miss 100 ms.

- Certification and voting take 46 ms together, and 30 with broadcast and cheap packets. So aggregation inside each site can gain up to 16 ms, but only if it adds no frames.
- Lane batches are about two thirds of the frames. One copy per site attacks the cost of frames, which is worth up to 15 ms at p50.
- Ordering is the longest stage, 32 ms in the mean and 50 in the tail, whose causes are then `late_inclusion` and `late_block`. That points to the leader order and the handover.

**Packet loss.** At 100,000 tx/s a mean lane sends 375 kB/s to each peer, which is close to CUBIC's limit at 38 ms and 0.5% loss, as the table above shows.

- With 0.1% loss and an MTU of 1,500, the simulator gives 105 / 293 under BBR, and **collapses under CUBIC**. Requests for missing batches probably exceed the leader's congestion windows. No real run has checked this. The transport does not select a congestion control, so test both.
- Separate connections would protect votes from lanes. But a sparse connection detects a loss late: the last row of that table has a p99.9 of 128 to 271 ms. Redundant routes avoid both delays.
