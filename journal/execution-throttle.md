# Leaders pack what a quorum can execute

## Problem

Packing stopped only at eight full blocks of bytes, or at 32 unconfirmed blocks. That is 100,000 transactions, a second of work for six validators on 18 cores,
and 32 small blocks of requotes took as long. Every payment waited behind that backlog, inside consensus, where nothing can pass it. The lanes saw spare capacity, so they refused nothing.

## Design

`crates/mempool/src/throttle.rs` measures the delay from a block's certificate to its confirmation by a quorum. Four consecutive blocks above the baseline plus two slots prove a backlog, and the rate
of their confirmations is then the capacity, in cost per second. A block's target is that rate, less a quarter of the unconfirmed cost beyond the allowed delay. That term has no dead time, because it counts the blocks up to the tip.

| Option | Why it lost |
| --- | --- |
| The target as a function of the current delay | By reasoning: when the configured target is ten times the capacity, four blocks of ten slots each are in flight before the delay shows |
| Each leader's own execution time alone | By reasoning: the chain runs at the pace of the quorum's slowest validator, not of the mean one. Own time sets only the floor |
| A target derived from headers (`confirmed_id`, timestamps) | By reasoning: equal on all validators, but a faulty leader writes both |

## What failed in the simulator

Seven validators whose executors run 65,000 tx/s, in three sites 12 ms apart or in one, with 56 flooding wallets and 8 light ones. Figures are the light wallets' p99 at twice the capacity.

| Step | One site | Three sites | Finding |
| --- | --- | --- | --- |
| Throttle, growing by 1/16 per used block | 191 to 205 | 302 to 348 | The throughput was 96% or more. Light senders waited in their lane behind six blocks of backlogs |
| Light senders get half of a block first | | 128 to 209 | The feedback takes ten blocks, so the estimate overshot to 2.4 times the capacity |
| The estimate grows only to 1.1 times the confirmed rate, plus the idle fraction | 54 to 55 | 104 to 106 | |

- **The delay is noisy by design.** It moved between 5 and 28 ms with the leader's site, four blocks at a time, which throttled an idle network to the floor. A backlog of two slots therefore counts only while our own executors are 75% busy, and otherwise from six slots.
- **The minimum of a delay creeps** up to a standing queue. All leaders therefore halve the target in the same 6 of 64 slots, if there is a queue.
- **A floor per block is no floor per second.** With 70 ms fsyncs on three of seven validators, a window took 140 ms, and half of a load of a third of the capacity was refused. The floor now scales with the time since the parent.
- **A lane that was filled before the target fell stayed closed** to light senders for 860 ms, at four times the capacity. Backlogs now count against the lane only up to their own limit.

- **Threads that wait for a core outlast a probe**, so on real processes the baseline probably crept. While our executors stay busy it now rises by at most two slots, and one site's lanes are shorter. With similar settings, light clients' median fell from 136 to 87 ms, in one run each.

[The overload entry](overload.md#measurements) has the throttle's own gain on real processes.

## The collapse on real machines

On 40 machines, 400,000 tx/s of the reference workload confirmed 123,000 and 161,000 (two runs), where 0.5.0 confirmed all of them on the same hosts. Over two cores of each validator were idle.
The simulator's executors are serial, so all of their delay is a queue. Real ones are pipelines whose threads wait for cores: a block took 43 to 89 ms even at the low rate. That always looked like a backlog, so each
measured rate became the next capacity, and the floor fell with it, because a pipeline is busy during its whole latency. The cap on the baseline's rise, above, removed the only way out.

Four simulator cases with slow disks, delays and pauses did not reproduce it. A model of a pipeline in `throttle/tests.rs` does. The share of the capacity that is packed:

| Added latency, and load | A fixed queue of two slots | The queue follows the rate |
| --- | --- | --- |
| 30 to 60 ms, 0.8 / 2 times the capacity | 0.78 / 0.96 | 0.80 / 0.92 |
| 50 to 100 ms | 0.47 / 0.50 | 0.80 / 0.91 |
| 80 to 160 ms | 0.125 / 0.125 | 0.80 / 0.98 |

No delay tells a queue from a slow machine, but the rate does. So the allowed queue starts at five slots, shrinks to two while the rate stays within 90% of its peak, and doubles otherwise, up to 20. The baseline is measured only while
no target limits the blocks, which made the periodic halving and the cap unnecessary. Without a memory of the last queue that was too short, the worst case was 0.89.

## Limits

- The onset is not protected. At four times the capacity, light senders see 279 ms in one site and 460 in three, for about a second. With a first proof of four blocks instead of two long ones, that was 506 and 642.
- The estimate is per unit of cost, so it follows a change of the mix with a lag of about twelve blocks.
- While leaders throttle, a censor needs only a quarter of the lowered target to be exempt from a report.
