# Slot deadlines from measured delay

This replaces the allowance of [slow-validators.md](slow-validators.md). Figures are virtual time in ms, for one seed.

## The problem

- The load margin, 1 ms per 2 kB of mean payload above 200 kB, was fitted to one benchmark. It was zero when a load began, and with 600 kB blocks it hid a leader that was 175 ms late (p99 176).
- Thirteen faulty leaders of 40 that send four blocks at once, and another chain to their successors, got 1 and 3 honest leaders demoted in two epochs. With 10 ms between sites it was 11 and 10.
- A slow leader had a late score, a miss count, miss steps, probation and demotion.
- The least margin was two slots, so 10 ms slots would have abandoned a leader whose machine pauses for 30 ms.

## Load

| Option | Outcome |
| --- | --- |
| Bound the load margin by a multiple of the measured delay | Rejected on paper: it keeps both constants, and is still zero when a load begins |
| Restart the deadline at each block | Rejected on paper: a leader of slow, empty blocks would hold the whole window timeout |
| **Stop the clock while an execution is over a slot old, as for an fsync** | Chosen. It acts a slot after the first large block, and has no constant. Behind a slow leader the executors drain, and the clock runs |

| Case | p99 | Missed windows |
| --- | --- | --- |
| 40 validators, 600 kB blocks, one leader 175 ms late | 71 (176 before) | The slow leader's |
| 16 validators, 10 ms slots, from idle to 500,000 tx/s | 46 | 0 |
| The same with one leader 140 ms late | 123 | The slow leader's two |
| From idle to 900,000 tx/s, above the executors' capacity | 330 | 0 |

**The simulator shows no gain from the pause by itself:** without it, the 16-validator rows miss the same windows, because the peak delay below follows the load.
It stays for real machines, where busy executors also slow the other threads; that gain is not measured.
On machines of a third of the speed at 700,000 tx/s, blocks of up to 2 MB miss no window either way. Blocks of 8 MB, which take 100 ms to pack, miss 4 with the pause and 5 without.

The cost: under a sustained high load few peers count as late, so a dead leader can cost a whole deadline until it is demoted.

## Scores

The median of 15 windows, the miss count, the miss steps and probation became two measurements. A decaying peak follows a slower network within one window.
The overrun that 1/3 of stake has reached covers a slowdown in which no window completes while TIMEOUTs stay fast, such as slow packing everywhere. It needs 14 windows among 40 validators, and no test isolates it.
The late score and demotion remain. A faulty leader can raise the peak for a few windows, which helps only a second faulty leader.

A least margin of a sixth of the window timeout, 33.3 ms, gave a longest latency of 116 with one validator delayed by 40 ms, against a limit of 110. The former 32 ms gives 95, so it is 16%.

## Faulty predecessors

| Step | Honest leaders demoted per epoch: one site; three sites | p99, three sites |
| --- | --- | --- |
| Before | 1, 3; 11, 10 | 231 |
| A window is due four slots after the previous entry | 1, 3; 5, 6 | 189 |
| Also a rebroadcast certificate counts as finishing a window, and a withheld window is fetched as one range | 0, 0; 0, 0 | 136 |

We first blamed the deadlines. A trace showed that most victims were skipped as late: they had acked the other chain, so they sent no last-slot ACK for two windows.
The last two changes were not measured apart. Since a rebroadcast now vouches for a leader, a validator that cannot sign sends none.

A leader that started early on a window that then timed out used to wait for its own deadline. It now hands over at once: with one leader of three chains, the longest latency fell from 155 to 107.

## A block that a third of the validators lack

A change of a few microseconds moved the longest latency under `InvalidProofs` from under 50 to 169. The faulty leader's budget admitted its real block only in some phases, so about a third of the validators dropped it.
Each asked one peer, which often lacked it too, and then waited a quarter of the timeout. Asking a peer that has acked the certified block gave 100. Also verifying the leader's next block without a charge, once per slot, gave 43.

The transit estimate began at zero, so the first leaders started 3 ms late. It now begins at its first sample, which lowered p99 over the first rotation from 42.1 to 41.1.
That still left no room under the limit of 42. The rest of the tail was a light lane's second transaction, which waited for the broadcast interval. A token bucket of two batches gave 38.

## Other clients' latency

`cargo run -p mesa-simulator --all-features --example slow_validators`, 40 validators, 60 s, before the token bucket:

| Fault | p99 | Target |
| --- | --- | --- |
| None | 41 | |
| One delayed by 40 or 150 ms | 42, 41 | 53 |
| 13 dead, or delayed by 150 ms | 45, 45 | 100 |
| 13 mixed, scattered or consecutive | 99, 129 | 150 |
