# Clients select validators and hedge

## Problem

On 40 real machines, the tail belonged to the clients of a few slow validators: the median validator's p99 was 74 to 77 ms, and the worst one's 301 to 788. Their hosts pause them for 20 to 200 ms. The libraries left a validator after about 250 ms of silence, one list entry at a time, and the benchmark had a failover of its own.

## Options

Only the last one was built. [The manual](../docs/clients.md#selecting-nodes) has its rules.

| Signal for a second copy | Why not |
| --- | --- |
| Always send two | It doubles the lanes' bytes and the admission checks |
| A late confirmation | With a p50 of 70 ms, the copy ends after 150 ms at best |
| **A late reply to a probe** | Chosen. A reply takes 2 to 3 ms, and its height also shows a validator that lags |

Health is a threshold relative to the median, not a rank, so that clients do not all move to one validator, and a stall of the whole network moves nobody.

## On real machines

40 validators of 8 cores with AVX-512 and steal time, in the five sites of `docs/sites.json`, at 100,000 tx/s for 15 to 30 s. Each site has one `mesa bench --rpc ALL --shard I/5`. Each row is one run, in ms.

| Build | p50 | p99 | Hedged |
| --- | --- | --- | --- |
| ff3b092f | 83 | 135 | |
| First version, a probe every 5 ms | 74 | 105 | 1.3% |
| A probe every 2 ms, in a later series | 67; 74 | 93; 104 | 1.1%; 0.8% |
| The same with `--hedge-ms 4` | 73 | 108 | 3.9% |

The builds also differ in consensus, and no run had hedging off, so **the gain of selection alone is not measured**. We expected a hedge delay of 4 ms to lower the p99, because over 1% of the transactions are hedged. It gave four times the copies and no gain beyond the noise, so the default stays 10.

When Frankfurt and one more validator went silent, no payment was lost. The longest gap was 108 ms for Frankfurt's clients and 215 ms at any site, and Frankfurt's slowest payment took 345 ms, against 318 to 324 elsewhere.

## A pause of the client's own link

In one run, a load machine that itself paused sent traffic to two distant sites, at a p50 of about 118 ms against 95 nearby. Only the validators in use had unanswered probes, so only they looked late. The model in `routing/tests.rs` pauses every link once a second during 76,000 transactions:

| Change | Copies, with pauses of 15, 35 and 70 ms | Outcomes from the own site, at worst |
| --- | --- | --- |
| None | 4,853; 8,561; 10,162 | 89.9% |
| Probe all validators once every preferred one is overdue, and change nothing until one answers | 4,822; 7,247; 0 | 99.8% |
| **Also, a late reply that has arrived is no reason to leave the site** | 119; 0; 0 | 100% |

A margin of 8 ms for another site also gave 119 copies at 15 ms, but raised the slowest payment after a site's loss to 114 ms, above the test's 107. `Client` and the Python client have only the second change.

## The libraries

`Client` needs whole records and proofs, so it cannot use the forwarder's streams. It shares the `Selector`, and Python has a port of it. A client measures only from its 16th submission, because a command that pays once would otherwise open 40 connections.

With four local validators on two shared cores, `python/examples/measure_failover.py` and the first validator stopped for 2 s, the longest submission took 262, 268 and 253 ms before, and 48, 238 and 45 after. The cause of the 238 was not isolated. A Python payment that is sent alone costs about 570 us of CPU instead of 470, and one in a batch of 500 still costs 135.
