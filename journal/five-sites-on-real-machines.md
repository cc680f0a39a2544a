# Five sites on real machines

## Question

Forty validators saturate one host of 32 cores, and the simulator predicts packet loss and the loss of a site too low by half. Do substitute leaders, site collectors, site relays and hedging reach a p99 of 100 ms on 40 machines, and if not, which stage holds it?

## Method

Each set has 40 validators and 5 load machines of 8 vCPUs (AMD EPYC with AVX-512 IFMA), the round trips of `docs/sites.json`, and 20M accounts. Each run starts a new network, sends 100,000 tx/s unless stated, and includes its first second. Times are in ms. The hosts stole up to 0.6 vCPUs per machine, and that varied from run to run.

## Set 1: the first build with all four changes

| 15 s | p50 | p99 | p99 of the best and the worst site |
| --- | --- | --- | --- |
| `ff3b092f` with `uses_idle_scheduling` | 83 | 135 | 120, 147 |
| New | 74 | 105 | 98, 111 |
| Divided signature checks | 79 | 118 | 101, 133 |
| 16 ms slots | 80 | 114 | 103, 127 |
| 20,000 tx/s | 76 | 113 | 104, 119 |

These machines are faster than those on which `ff3b092f` had 206 to 238, so only rows of one set compare. A validator used 1.8 cores. The mean stages were 5 in the lane, 26 until the block arrived, 21 until its certificate and 18 until its confirmation.
While Frankfurt and one more validator were stopped, a second's p99 was 119 to 141, after two seconds of about 300. The longest gap was 215, and the restarted validators were ready in 4.5 to 7 s.
The second in which most of them became ready had 194, at all sites. We presume that they led too soon. In sets 4 and 5 a validator stayed unhealthy for 2 s after a catch-up; no run showed a gain from that, so it was reverted.

## Set 2: settings

| 20 s, in the order of the runs | p50 | p99 |
| --- | --- | --- |
| Default | 67 | 93 |
| Half the lane interval | 72 | 109 |
| Up to 66% of the stake suspected, and stricter health | 70 | 99 |
| All of this table's changes except the slots | 67 | 91 |
| Default | 74 | 104 |
| Two collectors per site | 72 | 97 |
| Hedging after 4 ms instead of 10 | 73 | 108 |
| [Early ACKs](early-ack.md) | 74 | 100 |
| 6 ms slots, half the lane interval and early ACKs | 84 | 122 |
| Default, 300,000 tx/s for 12 s | 95 | 166 |
| Default, 0.1% packet loss | 78 | 110 |

The two default runs differ by more than any setting, except that shorter slots lose. No default changed. The wrong guess was that one run per setting could resolve 3 ms; [switching within a run](thread-wake-ups.md#wake-up-preemption) works better.

## Set 3: workloads and faults

| | p50 | p99 |
| --- | --- | --- |
| `hot-account`, 12 s | 73 | 101 |
| `requote-bursts`, 12 s | 70 | 104 |
| `one-sender`, 12 s | 104 | 311 |
| Four validators stopped for 30% of the time, 15 s | 75 | 121 |
| Ten validators restart in 24 s, 42 s | 74 | 105 |

`one-sender` waited 150 to 190 ms in its lane at the start and after each move to another origin, because an idle lane's rate rose slowly.

## Set 4: without AVX-512

[`docs/performance.md`](../docs/performance.md#five-sites) has these runs. A validator used 3.8 cores, of which signature checks took 2, and its threads waited for a core for longer than they ran.
Certification and voting then took 27 and 24 ms, against 19 and 16 in the best run of set 2. The next question is whether dividing the signature checks from 62,500 tx/s, instead of 125,000, recovers that time.

The run that lost Frankfurt for 30 s had a certification of 36 ms and a voting stage of 33, because a quorum then needs 27 of 31 validators in four sites. Two restarted validators took 31 and 38 s, because they replayed the missed blocks while the load continued. The seconds of their catch-up had a p99 of 140 to 223.

## Set 5: divided signature checks

This set had AVX-512 again, so the question of set 4 is still open. Its signature checks took 1.8 times the CPU time of set 2, and its hosts stole more.

| 12 s, alternating | p50 | p99 |
| --- | --- | --- |
| Default | 100; 89; 85 | 151; 131; 119 |
| `min_divided_signatures=1000` | 93; 85; 93 | 142; 125; 136 |
| Default, 150,000 tx/s for 15 s | 99 | 152 |

The division saves 0.3 cores and no measurable latency. Sets 4 and 5 ran a later build than sets 1 to 3, with the [compact auditor](auditor-memory.md) and the new thread policies. No set ran both, so a regression between them is not excluded.

## Set 6: the two builds on the same machines

Is the build of sets 4 and 5 slower than that of sets 1 to 3 (4d88b03e), and how does the latency grow with the load? One host cannot run 40 validators at these rates.

| AVX-512, 20 s, alternating | p50 | p99 | p99 of the worst site |
| --- | --- | --- | --- |
| 4d88b03e | 77; 78; 82 | 112; 114; 118 | 118; 132; 127 |
| c04b1145 | 73; 75; 70 | 103; 107; 100 | 109; 113; 110 |
| c04b1145 with `min_divided_signatures=1000` | 71 | 96 | 99 |
| c04b1145, 25,000 tx/s, 15 s | 73 | 99 | 103 |
| c04b1145, 150,000 tx/s, 15 s | 75 | 106 | 111 |
| c04b1145, 300,000 tx/s, 15 s | 86 | 134 | 149 |

The later build is about 10 ms faster, so the slow sets were slow machines. A quarter of the load gains only 4 ms: with AVX-512, distance and not CPU time holds the p99.
The mean stages are 5 in the lane, 25 until the block arrives, 21 until its certificate and 18 until its confirmation. In the slowest 1%, the second stage doubles and the others hardly change.

## Set 7: the loss of a site, busy senders and gateways

Does the loss of a site hold 150 ms when it alternates with the last release, do the [changes for busy senders](busy-senders.md) hold outside the simulator, and what do gateways add?

The build was a6968113, on machines with AVX-512. In each run of 60 s, a site and one more validator got SIGSTOP at 10 s, and were killed and restarted at 40 s. These runs skipped the history check.

| Lost site | Build | p99 | Each surviving site's p99 | The lost site's clients | Longest gap | Restart until ready, s |
| --- | --- | --- | --- | --- | --- | --- |
| Frankfurt | `ff3b092f` | | 436 to 545 | | | 9 to 19 |
| Frankfurt | New | 135 | 117 to 144 | 134 | 180 | 11 to 20 |
| Frankfurt | `ff3b092f` | | 445 to 487 | | | 11 to 19 |
| Frankfurt | New | 131 | 115 to 132 | 136 | 167 | 11 to 20, and one over 23 |
| Dublin | `ff3b092f` | | 508 to 571 | | | 8 to 17 |
| Dublin | New | 135 | 120 to 136 | 146 | 80 | 14 to 21 |

The new build confirmed every transaction, with a finalized p99 of 570 to 593. Its p99 was under 150 again within 2 s of each loss. The old benchmark does not select validators by distance, so its clients listed only their own site, and the lost site's could not fail over.
The old validators therefore had a fifth fewer transactions to catch up on, which may not explain all of their lead in the last pair. 12 of the 27 new ones were ready within 15 s.

| New build, one run each | p50 | p99 | p99 of the best and the worst site |
| --- | --- | --- | --- |
| Reference, 60 s | 76 | 111 | 95, 121 |
| Without early outcomes, 20 s | 80 | 115 | 105, 121 |
| `one-sender`, 60 s | 75 | 180 | 95, 183 (the sender's) |
| `settlement-bursts`, on which nothing was tuned, 20 s | 79 | 139 | 110, 220 |
| `batches`, 997,000 payments/s in 5,000 transactions, 15 s | 81 | 118 | 99, 140 |

`one-sender` fell from 351 (15 s on other machines), but still misses 150. Its first two seconds had 336 and 204, and six later ones 155 to 219; the slowest 1% waited 107 ms in the lane.
Both runs through gateways sent nothing: the load generator's first connection was refused, and the script had not waited for the gateways to listen.

## Set 8: every row on one build

Do early ACKs, the second collector, divided checks, the first burst's credit and the catch-up without signature checks reach the targets together? What do gateways add, now that a connection's admission is parallel, and what do wrong voters and censors cost after their fixes?

The build was b15f66f6, on machines with AVX-512. [`docs/performance.md`](../docs/performance.md#latency-by-load) has the tables. Frankfurt's reports of the later runs were lost, apart from their printed summaries, so those runs have no merged percentiles, and their finalized and per-class p99 omit that site. The loss of a site did not alternate with `ff3b092f` again.

| No fault, 60 s | Frankfurt | Paris | Amsterdam | Milan | Dublin |
| --- | --- | --- | --- | --- | --- |
| p99, with the load machine's p99 lateness | 90 (2.0) | 92 (3.9) | 93 (2.0) | 108 (6.3) | 101 (2.5) |
| | 89 (3.1) | 101 (6.6) | 90 (2.5) | 102 (5.5) | 100 (4.7) |
| | 108 (6.1) | 87 (1.5) | 93 (3.1) | 105 (5.3) | 102 (4.2) |
| `ff3b092f` | 164; 275; 229 | 142; 157; 174 | 257; 243; 227 | 156; 163; 186 | 173; 175; 183 |

- **The floor of the most distant site.** In the first run's quietest 10 s, Dublin's p99 per second was 84 to 93. Its transactions cross 42 to 46 ms of distance, and wait up to 10 ms each for the lane's timer and the slot, [which cannot be shorter](randomized-switches.md). The hosts' pauses add the rest.
- **Gateways.** Wrong guess: we had blamed a connection's serial admission. It is now parallel, and the added latency remains. In the second run the gateways lost 1.2, 0.1, 1.8, 0.8 and 2.8 vCPUs to their hosts, and their clients' p99 was 119, 86, 145, 98 and 144. A client can leave a starved validator for seven others, but each site had one gateway. Two per site are the next thing to try.
- **`one-sender`.** Its first second had a p99 of 336, as before the credit, although the simulator had predicted 105 to 135. The slowest 1% waited 139 ms in the lane. We presume the idle lane's send limit, which gives one wallet about 2,000 pending transactions, and did not isolate it. The later seconds improved from up to 219 to at most 147. The run had 40 s instead of 60, so its first second decides its p99.
- **Wrong voters.** The p99 rose for 10 s to 983, and was 92 to 132 from 13 s after the fault's start. The slowest 1% spent 461 ms in ordering and 308 in voting. We did not separate the re-runs from the slowest honest machine, which every quorum needs.
- **One site with four starved validators** had a p99 of 79 on these machines, whose load machines sent up to 14 ms late at p99, and [49 on others](randomized-switches.md#results).

## Set 9: the credit

The cause of that first second was [a bug in the credit](bugs/credit-never-started.md). Does `one-sender` meet its target without it?

The build was a1cf4393, and these machines had no AVX-512, so the runs do not compare with set 8. Their load machines sent at most 3 ms late at p99.

| 60 s, one run each | p50 | p99 | Each site's p99 | Finalized p99 |
| --- | --- | --- | --- | --- |
| `reference` | 72 | 97 | 90, 91, 93, 101, 100 | 508 |
| `one-sender` | 75 | 284 | 97, 285 (the sender's), 105, 110, 112 | 650 |

The reference load no longer has a slow first second: its sites had 92 to 106. One second had about 290, after a gap of 198 whose cause we did not find.

`one-sender` still misses. Its first second fell to 198, but 20 later ones had 150 to 326, and 198,000 transactions were hedged. The traces explain only 170 ms of the slowest 1%, so the rest precedes admission. We presume that one connection at 95,000 tx/s is at its limit without AVX-512, and that each move resends a backlog.
