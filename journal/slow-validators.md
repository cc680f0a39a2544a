# Routing around slow validators

## The problem

One leader of 40 has 2.5% of the time, so it decides p99. On 40 machines, delaying one validator by 150 ms raised p99 from 52 to 216 ms for good, and no slot was skipped:
the only deadline was 200 ms per window, and the schedule counted only absent blocks. The goal, over the 60 s from a fault's start, was 1.3 times the fault-free p99 for one
delayed validator, 100 ms for one Byzantine or 13 dead or delayed ones, and 150 ms for 13 with mixed behaviors. Only 0.6 s of traffic may exceed those limits.

Unless a row says otherwise, figures are virtual time in ms: 40 validators, 16 ms slots, 1.5 to 3 ms per hop, CPU costs charged, 250 transactions a second, one seed.
They lack the client's hops and the forwarding interval. Real machines add about 15 ms to p99.

## Result

`cargo run -p mesa-simulator --all-features --example slow_validators`, 60 s per row. "Before" is from [replica.md](replica.md), over 6 s.

| Fault | p50 / p99 / longest | Missed windows | Before, p99 |
| --- | --- | --- | --- |
| None | 28 / 37 / 39 | 0 | 37 |
| Three sites, 20 ms each way | 107 / 129 / 147 | 0 | |
| One delayed by 20 ms | 28 / 50 / 59 | 0 | |
| One delayed by 30, 40, 80, 150 or 500 ms | 28 / 37 / 39 | 5 | |
| One leader that holds its blocks for 45 or 175 ms | 28 / 38 / 90 | 4 | 180 at 175 |
| One leader that acks and sends no block | 28 / 37 / 83 | 4 | 221 |
| One leader of empty blocks | 28 / 76 / 102 | 0 | 68 |
| One leader that splits its last block | 28 / 42 / 72 | 22 | |
| One equivocating leader | 28 / 37 / 65 | 4 | 502 |
| One veto of an old block with a wrong result | 28 / 38 / 190 | 0 | |
| 13 dead or delayed by 150 ms, scattered | 31 / 41 / 117 | 71 | |
| The same, leading the next 13 windows | 31 / 41 / 216 | 67 | |
| 13 mixed, scattered | 29 / 99 / 223 | 66 | |
| 13 mixed, leading 13 consecutive windows once | 29 / 121 / 196 | 69 | |
| 13 with all 26 behaviors among them | 29 / 86 / 205 | 52 | |
| 13 that send no block, or hold it for 175 ms | 28 / 100 / 287 | 53 | |
| 13 that withhold blocks from some peers | 28 / 139 / 268 | 62 | |
| **13 leaders of empty blocks** | 32 / **212** / 303 | 0 | |
| **13 that send no block, in 13 consecutive windows once** | 28 / **454** / 1,000 | 53 | |

The rows without a Byzantine behavior predate the last two changes below: the probation allowance and the transit estimate. In the delay rows the validator was not about to lead when the delay began.
If it is, it costs one deadline, and the longest latency stays under 110 ms (`tests/slow_validators.rs`).

## What each part gains

Each row removes one part. These are runs of 12 s, so the first misses weigh five times more than above. Cells are p99 / longest.

| Without | One delayed by 150 | One leader 45 ms slow | One leader 175 ms slow | 13 delayed by 150 | 13 mixed |
| --- | --- | --- | --- | --- | --- |
| Nothing | 37 / 39 | 38 / 91 | 38 / 82 | 42 / 115 | 127 / 228 |
| Skipping late leaders on entry (W4) | 38 / 82 | 38 / 91 | 38 / 82 | **194** / 272 | 144 / 226 |
| Slot deadlines (W5) | 37 / 39 | 53 / 78 | **180** / 207 | **152** / 228 | **541** / 692 |
| Joining 1/3 of TIMEOUTs (W6) | 37 / 39 | 49 / 85 | 38 / 81 | 45 / 115 | **205** / 338 |
| Demotion (S4) | 37 / 39 | **73** / 99 | **65** / 83 | 47 / 115 | 145 / 228 |
| Forwarding again after a fork switch | 37 / 39 | 50 / 140 | 38 / 82 | 42 / 115 | 150 / 273 |
| Replacing late collectors | 37 / 39 | 38 / 91 | 38 / 82 | 43 / 116 | 132 / 228 |

With the version 1 schedule instead of S3 and S4, over 20 s: 13 consecutive dead leaders give p99 104 and 13 consecutive mixed ones 181, in every rotation. Replacing late collectors gains almost nothing
here, since three dead collectors coincide in 3% of the slots and cost one slot. It stays because it is a few lines, and ids that are a third of the list apart can fail together.

## Decisions

**Lateness is measured at window ends.** Only a last slot's ACK and a TIMEOUT reach every peer, and every validator sends one of them for each window. A run of failing leaders has no certificates,
so TIMEOUTs had to count too: otherwise 13 consecutive dead leaders would each cost a deadline. W6 makes them a reliable sample, because a validator signs before the TC reaches it.

**Deadlines watch a block's arrival, and only the last certificate.** A deadline per certificate would let three Byzantine collectors make an honest leader miss its window.

**A clock that stops during local stalls.** Adding the stall to the deadline after a late timer misses a stall that ends just before the deadline. The core therefore runs every half slot, counts at most
3/4 of a slot between two inputs, and counts nothing while an fsync is a slot overdue. Identical stalls of 20 to 100 ms, of threads or disks, miss no window.

**How the allowance follows the network.**

| Option | Outcome |
| --- | --- |
| Only the median of completed windows | Rejected on paper: after a sudden slowdown no window completes, so it never adapts |
| Failed windows as samples too | Rejected on paper: 13 Byzantine leaders are often half of a short history, and a long one adapts too slowly |
| 1.5 times per miss, up to 7.6 times | 13 consecutive leaders without blocks: p99 3,000 |
| **The same, but at most 1.5 times while under 1/3 of stake has missed, and at least three times the last TIMEOUT round** | p99 542. A jump of all links from 1.5 to 30 ms misses at most four windows |
| **Also a slot less for a leader with two misses** | 13 scattered leaders without blocks: p99 120 to 96. 13 consecutive mixed ones: 127 to 119 |

**The schedule.** A snapshot has three epochs of headers, and headers do not name their leader, so a rule may only judge windows whose leader is certain without earlier history.

| Option, all but the last on paper | Why not |
| --- | --- |
| Demote on the first miss | One Byzantine predecessor demotes an honest leader by splitting its last block |
| Probation at doubling intervals | Its state is unbounded history. With W4, probation of a dead leader costs one round trip per epoch anyway |
| TIMEOUT for a whole run of windows at once | It breaks the recovery argument, which needs a validator to sign only in windows that it has entered, and blocks votes if the quorum disagrees |
| **Shuffle each rotation, and demote after two consecutive misses until the epoch ends** | Chosen. Runs do not repeat, predecessors vary, and P4 makes the second induced miss impossible through P3 |

**Vetoes.** A veto that claims our own result re-runs nothing: 187 to 37 ms. A wrong one still stalls execution for about 170 ms, once per vetoer and 100,000 windows.
With divided signature checks, the three executors may share one verifier, so such a veto re-runs the block after all. It has its own limit: with a shared one, a scheduler bug would silence every honest vetoer.
Thirteen vetoers that take turns within one minute would exceed the budget. Removing that needs a re-run beside the executors' chain instead of a rollback.

## Wrong guesses and surprises

- After demotion, latency had spikes of 25 ms that looked like skips. A substitute led two consecutive windows, and its pool held the first window's batches behind the second's.
- A random seed stopped making progress under the shuffled schedule, which looked like disagreement about leaders. Two of four validators with 28% of the stake were dead, no shard set decoded,
  and nobody knew which block to repair. A leader's own ACK now names it.
- One deadline per catch-up chunk fixed slow servers, but with one honest peer among three, every peer was soon avoided equally and the validator fell further behind. Peers are now ranked by failures.
- The chain ran 5% fast: the next leader gets the last block whole, in one hop, and subtracted the two-hop transit. It now bounds the arrival by the window's earlier blocks.

## Real machines, and one starved validator

First runs, on 40 machines at 50,000 tx/s over 16 s (p50 / p99): no fault 34 / 55, one delayed by 40 ms 35 / 59, by 150 ms 35 / 75, 13 delayed 67 / 220, 13 killed 73 / 270.
One live machine had 40% of its CPU stolen, and with 13 down it is in every quorum. Simulated, with one validator that sends 5 to 40 ms late and is paused for 2 to 170 ms about half of the time:

| Dead | p50 / p99 | Windows that other live leaders missed |
| --- | --- | --- |
| 13 | 75 / 238, and 72 / 210 once they are demoted | 0 |
| 12 | 30 / 42 | 0 |

So that machine is a fourteenth faulty validator, and no schedule helps.

## Not solved

- Empty blocks on time are not a miss, and a leader could fill them with its own transactions. Detection would have to come from the origins' mempools.
- Leaders that answer promptly and then fail each cost one allowance before anything is known about them.
- The overlay hides single signatures, so above 64 validators only S3 and S4 apply.

## Deadlines under a high load

The deadlines above were tuned at the reference load. On 40 machines at 300,000 tx/s they abandoned honest leaders, so they now grow with the size of other leaders' blocks: see [top-rate.md](top-rate.md#collapse-under-a-backlog).

## Each fault on 40 machines, before lanes

One run of 60 s each at 50,000 tx/s, from the fault's start. The clients use the 27 validators that are never faulty. The history check found no violation.

| Network fault, commit `116b8ab` | p50 | p99 | p99.9 |
| --- | --- | --- | --- |
| None | 35 | 61 | 93 |
| One validator sends 40, 80, 150 or 500 ms late | 34 | 56, 57, 52, 54 | 68, 71, 60, 64 |
| 13 send 150 ms late | 44 | 76 | 115 |
| 13 are killed | 40 | 64 | 76 |

| `mesa admin inject-fault`, commit `1cf24ee` with `fault-injection` | p50 | p99 | p99.9 |
| --- | --- | --- | --- |
| None | 33 | 50 | 59 |
| One `slow-leader:175` or `withhold-blocks` | 35 | 55 | 87, 95 |
| One `equivocate` or `split-last-block` | 34 | 52, 51 | 77, 65 |
| One `invalid-proofs` | 33 | 55 | 64 |
| One `wrong-hash` or `deep-veto` | 34 | 54, 65 | 238, 220 |
| One `censor` | 34 | 93 | 118 |
| 13 with all of these and `false-veto` | 35 | 113 | 239 |

With 13 validators out, every quorum needs all the others, so the slowest of them sets the latency. On another set of machines, one of the 27 lost 40% of its time to its host, and 16 s runs gave p99 of 218 (13 late)
and 267 (13 killed). A leader that proposes empty blocks on time is never demoted; 13 of them give 212 in the simulator.
