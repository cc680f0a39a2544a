# Packet loss between sites

## Problem

On 40 machines in five sites, 0.5% packet loss raised the p99 of `ff3b092f` from 236-425 ms to 385-449. The target is 150 ms with 0.1% loss at 100,000 tx/s.
A lost segment delays one connection for about a round trip. A quorum of votes waits for no single connection, but a block names batches of all 40 lanes, so it waits for the slowest of 39.

## Transports

`experiments/packet-loss-probe` runs the kernel's TCP and UDP through a TUN device that delays and drops packets, with an MTU of 1,500. Each direction carries what two of 40 validators exchange at 100,000 tx/s:
a batch of 3,750 bytes every 10 ms, and a vote of 200 bytes every 31 ms. The cells are p99 / p99.9 of the one-way time in ms at a round trip of 38 ms, so the floor is 19.
All variants ran at once, in one run of `packet-loss-probe 60` on 2 cores of a machine with a load average of about 100, which explains the 26 ms without loss.

| Transport | Batches, no loss | 0.1% | 0.5% | Votes, 0.1% | 0.5% | CPU seconds |
| --- | --- | --- | --- | --- | --- | --- |
| One connection, BBR (`ff3b092f` on the test machines) | 91 / 173 | 68 / 163 | 105 / 174 | 67 / 152 | 103 / 176 | 2.4 |
| One connection, CUBIC | 26 / 30 | 59 / 94 | 524 / 617 | 56 / 91 | 521 / 615 | 2.4 |
| **One connection, BBR restarted every 4 s** | 26 / 31 | 47 / 70 | 68 / 78 | 46 / 69 | 63 / 76 | 2.2 |
| A separate connection for votes, BBR | 62 / 165 | 75 / 163 | 124 / 171 | 26 / 58 | 33 / 91 | 2.4 |
| Every frame on two connections, BBR | 27 / 96 | 27 / 134 | 31 / 77 | 28 / 132 | 29 / 78 | 3.7 |
| QUIC (quinn with CUBIC), a stream per frame | 27 / 32 | 86 / 157 | 463 / 664 | 41 / 67 | 154 / 231 | 7.8 |

- **Wrong guess:** we expected the losses to dominate. BBR's own PROBE_RTT state was worse than 0.5% loss: every 10 s it allows four packets per round trip for 200 ms.
  Each connection spends 2% of its time there, so with independent timers about half of all blocks would find one of a validator's 39 connections throttled. Selecting the algorithm again resets its timer.
- CUBIC's window is too small for a lane at 0.5%.
- A separate connection protects votes, which a quorum already protects, and leaves batches as they were.
- Two copies have the best p99, but double every validator's 130 Mbit/s and its writes.
- QUIC removes the blocking between frames, but a lost batch still takes a round trip. Its CPU time includes encryption, which the TCP rows lack. We did not try quinn's experimental BBR, or datagrams with erasure codes.

## Redundant routes without redundant bytes

The other seven validators of a site receive each batch on connections of their own. A validator that lacks a named batch now asks one of them, which takes the site's round trip of 2 ms.
That is a second route for exactly the frames that need one. On 40 machines without loss, it took about 12 repair frames a second per validator.

These are p50 / p99 in ms from `mesa-simulator predict --sites docs/sites.json --slow 0 --starved 0 --contention 0.8 --seconds 5`, with one seed. In parentheses is the share of blocks that waited over 5 ms for a batch.
`FETCH=0` in `experiments/lane-timers.patch` turns the requests off.

| Sources of a missing batch | No loss | 0.1% | 0.5% |
| --- | --- | --- | --- |
| The leader | | 74 / 114 (14%) | 88 / 150 (50%) |
| **The site, and then the leader** | | 70 / 103 (2%) | 75 / 126 (13%) |
| The same with [substitute leaders](substitute-leaders.md) | 67 / 85 (0%) | 68 / 90 (2%) | 73 / 105 (14%) |

The simulator's BBR has no PROBE_RTT, which probably explains part of its optimism for `ff3b092f`. It does match restarted BBR: at 38 ms and 0.5%, [it gives 67 / 71](wide-area-measurement.md#packet-loss) and the kernel 68 / 78.
What remains is mostly a batch that is lost on its way to the leader, which cannot know that it lacks one.

## On real machines

With 40 validators on machines of 8 vCPUs with AVX-512 in five sites, one run of 20 s at 100,000 tx/s and 0.1% loss had a p50 / p99 of **78 / 110**. Two runs without loss had 67 / 93 and 74 / 104.
A validator requested 23 batches per 100 blocks in its site and 0.4 from the leader, and 3.5% of its blocks waited over 5 ms. The restart of BBR was not measured alone there.

## What failed

`measure_cluster.py` runs 10 real validators through the same device. On the shared development machine it measured mostly that machine.
At 25,000 tx/s every run collapsed, with or without loss; in the one that we inspected, the device's thread was saturated. At 10,000 tx/s and a load average of 170, single runs gave these p50 / p99:

| Loss | The system's BBR | Restarted BBR |
| --- | --- | --- |
| None | It collapsed | 642 / 1,359 |
| 0.1% | 252 / 796 | 154 / 258 |
| 0.5% | 196 / 421 | 156 / 297 |

No run violated a promise. The collapses show that requests for late batches add traffic to a bottleneck that all connections share.
