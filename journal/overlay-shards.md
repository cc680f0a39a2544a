# 5,000 tx/s on 3,000 validators

## Problem

On 1,000 one-core machines, each second's p99 was 2.2 to 5.8 s, and 14.4 s over a run with a power loss. The targets are 1.5 s, and confirmations within 5 s of the loss of 10% of the machines.

All figures below are simulated unless they say otherwise. Latencies are the clients' p50 / p99 in ms, from `mesa-simulator measure N --rate 5000 --slot-duration-ms 320`.

## Fitting the model

The simulator predicted 397 / 646, because it used an 8-core machine's execution time and one speed for all hosts. With 55 ns of execution and 16 ns of transport per byte, 135 us per frame, and hosts that are up to 70% slower, it predicts 1,238 / 1,759, and 401 / 617 at 1,000 tx/s.
Those medians match the real 0.7 to 1.4 s and 395 to 451 ms. The leader's core then saturates on its 53 copies of a block. The cost per byte is fitted, not measured, and **the model never reproduced the real p99**.

## Shards

A long block now uses the mesh's encoder and assembler, with one more relay level. The leader uploads 2 copies' worth instead of 53, and every other validator 2 instead of 1.

| Validators, default slot | Whole blocks in groups | Shards | CPU ms per validator and slot |
| --- | --- | --- | --- |
| 120 | 454 / 828 | 446 / 744 | 27 against 34 |
| 300 | 641 / 1,257 | 561 / 902 | 31 against 45 |
| 3,000 | 1,238 / 1,759, without a backlog in the model | 594 / 908 | 65 with shards |

300 real validators had 312 / 954 with whole blocks, so the model is pessimistic at that size.

With 10% silent, a shard passes both of its relays with a probability of 0.81, so 6 of 12 arrive in 99.7% of the cases. Fewer redundant shards are faster without faults, but silent relays then cause repairs. With 600 validators, 60 slots per phase and seeds 1 to 3:

| Expansion | p99 without faults | p99 with 10% silent | Longest gap |
| --- | --- | --- | --- |
| **200%** | 786; 768; 775 | 1,935; 2,914; 3,718 | 480; 1,720; 1,880 |
| 150% | 613; 612; 608 | 5,150; 7,175; 6,090 | 1,120; 2,640; 2,680 |

The margin is CPU time: with every cost 30% higher, seed 1 has a p99 of 1,608. Three quorum reads a second raise it only to 795.
With a silent loss, the p99 exceeds 1.5 s even in runs without a gap: 1,704 among 3,000. Transactions that a silent relay loses probably wait for the next leader.

## Real processes

66 validators with 320 ms slots ran on 14 cores of a host with a load average near 100, in an optimized dev build. They confirmed all of 5,000 tx/s for 15 s with 1,312 / 2,413, and an earlier run at a load average above 200 had 8,131 / 18,153.
At 1,000 tx/s, with six of them killed for 10 s, they had 464 / 1,020, and the promise checker passed.

At 5,000 tx/s, three validators took 53% of a core by `perf`, on loopback and with AVX-512 IFMA. A third of that was the auditor's signature checks. The model's 61% spends half on the network, so **it understates execution**, and slower processors may have no margin.

## Dead leaders

A dead leader cost the whole timeout of 3.2 s. The mesh's deadlines (W5) count the wait for certificates, which takes several slots when aggregators are down. Rule W8 counts only the wait for the leader.
The longest gaps after a 10% loss were at most 2.4 s among 300 and 600 validators. The one run of 3,000 met no dead leader in its 25 slots. Each further dead leader in a row adds over a second, so three of them, once in 1,000 windows, come close to 5 s.

An overlay has no W6. If between 1/3 and 2/3 of the stake signs TIMEOUT under W8, the window confirms nothing more, but goes on.

## Rejected: a larger send limit for lanes

66 real validators on an overloaded host showed the busiest wallet waiting 15 s for its lane. An overlay's lane starts at 32 KiB and grows with what blocks take from it, and the simulator's padding bypasses that.
We gave it the mesh's share of the blocks' spare capacity. The table has one wallet's p99 among 90 validators, in the first 10 slots, the next 20, and 20 with 10% silent.

| Wallet's tx/s, seed | Present limit | With spare capacity |
| --- | --- | --- |
| 800, 1 | 1,003; 1,055; 2,427 | 827; 1,410; 1,304 |
| 800, 2 | 986; 583; 602 | 707; 582; 633 |
| 800, 1, costs 30% higher | 1,124; 1,587; 1,959 | 1,603; 2,863; 5,286 |
| 1,500, 1 | 1,706; 1,617; 2,061 | 1,097; 3,207; 5,384 |
| 1,500, 2 | 1,708; 1,617; 655 | 893; 993; 686 |

It shortens the ramp, but with seed 1 the latency diverges. An origin sends all pending entries to each new leader, so one that lags probably adds to its own load. The reference load's busiest lane has about 700 tx/s, where the present limit meets the target.
The first runs also showed stalls of 8 s. They came from the simulator's outbox of 2,000 transactions, and not from the lane.

## Real machines

The model's margin is CPU time, and its cost per byte is fitted. Do three validators fit on one real core at 5,000 tx/s with the 320 ms slots of 3,000 validators? 100 machines can answer that, and a use above 70% of a core predicts a miss on 1,000.

Each set had 99 machines of one core with AVX-512 IFMA, and one of 8 that also ran the clients. They sent 5,000 tx/s from 20,000 wallets to 20 validators. No tuning was set.

| 300 validators, 320 ms slots | p50 / p99 | Longest gap |
| --- | --- | --- |
| c04b1145, 30 s, twice | 642 / 1,427; 395 / 901 | |
| The same with `--hedge-ms` 640, and without hedging | 475 / 1,708; 513 / 3,260 | 990; 849 |
| The same, 90 s, in which 10% of the machines lose power for 25 s | 447 / 2,382 | 2,297 |
| Eight batches per slot, on other machines, 30 s, three times | 370 / 748; 343 / 535; 335 / 514 | 591; 366; 340 |
| The same, 45 s, in which 10% of the machines lose power for good | 375 / 2,206 | 2,142 |

The median machine was only 42% busy, yet whole windows packed too little (`late_inclusion`). We first blamed hedging, and it was worse without.
The cause was the default `forward_interval_ms` of 3: each origin sent 214 signed frames a second, so a leader with a third of a core received over 4,000. The earlier real runs had set 20 or 40 by hand, and the simulator's load bypasses the lanes, so neither showed it.
An overlay's origin now sends at most eight batches per slot, which costs 20 ms in the mean. The promise checker passed beside the 90 s run.

### 500 machines

Only 500 machines were available, so **3,000 validators were not run**. The same method ran 1,500 validators with their default slot of 256 ms, on e6e63911.

| 5,000 tx/s | p50 / p99 | Finalized p99 | Longest gap |
| --- | --- | --- | --- |
| 60 s | 303 / 468 | 8,479 | 407 |
| 90 s beside the promise checker. 50 machines, in five consecutive groups, lose power for 35 s | 338 / 1,239 | 9,732 | 1,070 |

All 751,172 transactions were confirmed and equal a serial replay, and `mesa check-promises` passed all 30 checks. None of the clients' 20 validators lost power. The first validator of each restarted machine was ready at the end.
A sampled machine was 38 to 63% busy, about as much as among 300 validators.

After the loss, each second's p99 stayed at 2 to 5 s for 15 s, although no gap exceeded 1.1 s. The busiest wallet was not affected, and half of the slowest transactions' time was in their lane. We presume that one or two origins had lost their relays to the leaders, and did not verify it.

Those 15 s match the overlay's `idle_timeout_ms` of 12 s. Until then a dead machine counted as connected, and each batch chose one of its two relays at random. A lost batch waits for the next leader, and so do its wallets' later nonces.
With 30 consecutive ids down in a row of 36, an origin in that row lost over 40% of its batches. An origin now uses the relay that it heard last, or a random one of those heard within four slots. Three of 36 columns aggregate each statement, so a live relay is heard within about 12 slots, or 3 s, among 1,500.
The test `transactions_avoid_silent_relays` has that row among 144 simulated validators. **This was not run on real machines**, so the cause of the real seconds remains inferred.
Rejected on paper: sending each batch through both relays, which doubles the leader's frames, and a shorter idle timeout, which needs more heartbeats on shared cores.
