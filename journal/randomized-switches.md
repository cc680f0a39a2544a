# Measuring small changes on noisy machines

## Question

With AVX-512, the most distant site misses its p99 of 100 ms by about 10. Each remaining idea gains 1 to 3 ms in the simulator, and two runs of one build on real machines differ by 10, so none was adopted. Which of them gain on real machines, and do they add up? The simulator cannot say, because their costs are socket writes and wake-ups of virtual CPUs.

## Method

One build holds every idea behind a switch. Every 2 s, each switch turns on or off on all validators at once, by a hash of the Unix time, independently of the others. A robust regression of each second's latency on the switches then separates their effects from the hosts' drift.
A run of 240 s measures ten ideas to 0.3 ms of the p50 and 0.7 ms of the p99 (one standard error). Comparing whole runs had not resolved 3 ms.

Both runs had 40 validators of 8 vCPUs with AVX-512 in five sites, 20M accounts and 100,000 tx/s. The second asked how far to go in the directions that the first had found, on other machines, with the signature checks divided. `experiments/randomized-switches/` has both builds and the regression.

## Results

Each cell is the change of a second's p50 / p99 in ms, in the mean of the five sites. Without any switch they were 69 / 89 and 70 / 93.

| Switch | Run 1 | Run 2 | Decision |
| --- | --- | --- | --- |
| Divide the signature checks at this load | -1.5 / -2.0 | | Adopted |
| [Early ACKs](early-ack.md) | -0.9 / -1.5 | -1.3 / -2.9 | Adopted |
| One more collector per site | -0.7 / -0.7 | -0.8 / -1.3 and -0.2 / -0.1, for two such switches | One is adopted |
| Unhealthy from twice the median pause plus 30 us, or queue plus 300 us | -1.0 / -1.9 | -0.6 / -0.5, masked half of the time by the next row | Rejected: in five simulator tests it marks healthy machines, whose windows go to distant sites |
| Unhealthy from 1.5 times the median | | +0.3 / +0.8 | Rejected |
| Suspect up to 65% of the stake | -0.2 / -0.2 | -0.6 / -1.5 | Rejected: it gains only beside the previous row, and lets faulty validators lead nearly every window |
| Half the lane interval in Milan and Dublin | +0.7 / +1.0; in those two -0.6 / -0.2 | | Rejected |
| 1.4 times the lane interval in the other three sites | +0.8 / +1.3; in those two -0.4 / -0.2 | | Rejected |
| The same in all sites | | +1.2 / +2.0 | Rejected |
| A block every 7 ms | +0.1 / +1.6 | | Rejected |
| A block every 12 ms | | +0.4 / +1.0 | Rejected |
| Write to distant peers first | +0.1 / -0.1 | | No effect |
| Write to the leaders first | -0.2 / +0.5 | | No effect |
| Outdated ACKs, votes and heartbeats do not wake the consensus thread | | -0.5 / -0.5 | Within the error |
| The I/O threads poll for 300 us before they sleep | | +0.5 / 0.0 | Rejected |
| Threads that compute use only four cores | | 0.0 / +0.7 | No effect |
| Threads that pass messages use only the other four | | 0.0 / -0.2 | No effect |

**Both timers are at their optimum.** A shorter lane interval or slot saves waiting, but its frames delay every validator by as much. With Milan's and Dublin's interval halved, their own clients gained 0.6 ms instead of the 2.5 that they no longer waited, and the others lost 1.6.

In one site at 50,000 tx/s, with four validators stopped for 30% of the time, a run of 80 s with five of the switches had a p99 of 49. None changed it by more than about one standard error.

## Wrong guesses

- We thought that the worst site's clients had selected a distant validator. The traces showed that they had not. In the two runs with the largest excess, that site's load machine was starved: it sent 7 to 9 ms late at p99, against 1 to 3 elsewhere.
- We expected TCP's acknowledgements to double the packets. They are a fifth of them.
- To keep the virtual CPUs awake, one run put a busy loop with `SCHED_IDLE` on each. The ledger then stalled for seconds, presumably because each loop was in a session of its own, and so had a whole scheduling group's weight. That run measured nothing, and the polling I/O threads replaced it.
