# Socket writes and the lane timer

## Problem

On virtual machines, [a frame and its receipt take about 200 us](wide-area-measurement.md#why-the-slow-validators-are-slow), and each of 40 validators wrote to its sockets 5,500 times a second. Lanes caused two thirds of that.
A transaction also took 30 ms from its admission to its block in five sites. Fewer batches help with the first, and more with the second.

Unless stated, figures are p50 / p99 in ms from `mesa-simulator predict --sites docs/sites.json` at 100,000 tx/s, with one seed and 4 to 6 s per run. **Busy** is its default model, and **healthy** has `--slow 0 --starved 0`.
In the busy model, p50 varies by about 2 ms and p99 by up to 100 between equivalent builds, so only p50 is compared. Each table has its own base commit. Capitalized names are switches of the two patches.

## Where the 30 ms go

On 40 real machines, the mean was 5.1 ms in the lane and 25.8 in ordering. **Wrong guess:** we took 16 ms as the floor of their sum.
The trace ends when the block is back at its origin, so ordering contains a whole round trip to the leader, 15 ms on average, and half a slot. With packing and the leader's fsync, its floor is about 22.
The rest is the lane timer's 5 ms and about 4 ms of queues.

## Fewer writes

`experiments/lane-site-relays.patch`, on busy machines:

| Design | Writes per second | p50 | Blocks that waited over 5 ms for a batch |
| --- | --- | --- | --- |
| Every batch to every peer | 5,490 | 95 | 0% |
| A bound: 3/4 of the writes that start with a batch are free (`FREE=3`) | 4,070 | 86 | 0.2% |
| A peer that is nearer than the leader gets two batches at once (`DEFER=1`) | 5,280 | 94 | 2% |
| The same with the whole matrix of round trips (`DEFER=2`) | 5,000 | 98 | 4% |
| Also relays, for the sites that the proposal reaches much later (`RELAY=10`) | 5,020 | 92 | 4% |
| One copy per site, which its relay passes on within 5 ms (`RELAY=1 HOLD=5`) | 4,550 | 96 | 27% |
| The same within 10 ms | 4,080 | 96 | 44% |

A relay saves writes only if it waits for several batches, and a block waits for the last of eight relays. That uses up the gain, even with the origin's signature unchecked.
The last two rows did have the lowest p99, 166 and 170 against 196 to 244, so they may deserve longer runs for overcommitted hosts. The savings were small because each window has about four consensus messages for all peers.

Those messages are meant to leave with a batch. Counting the writes showed three ways in which they did not, and **we fixed these instead**:

| Fix | Its gain alone |
| --- | --- |
| The deadline of a message that had already left flushed the later ones. Each message now has its own | 5,490 to 5,160 writes |
| The deadline of one slot was shorter than a loaded lane's interval | 5,160 to 5,100; at an interval of 16 ms, 4,370 to 3,620 writes and 93 to 88 ms |
| An I/O thread could wake between the messages and the batch. They are now one command | Not measured; the simulator has no such race |

## The interval

| Interval | Busy | Busy, 150,000 tx/s | Healthy, contention 1 | Healthy, contention 0.8, with substitute leaders | Writes per second |
| --- | --- | --- | --- | --- | --- |
| 5 ms | | | | 64.7 / 82.1 | 8,200 |
| 7 ms | | | | 65.6 / 82.5 | 6,650 |
| **Derived, 9 to 10 ms** | 92 | 110 | 70 / 94 | 67.0 / 84.5 | 5,100 to 5,300 |
| 13 ms | 88 | | | | 4,200 |
| 16 ms | 88 | 102 | 74 / 98 | | 3,650 |
| 20 ms | 91 | | | | 3,100 |

No interval wins on both kinds of machines, so the default stays between them, and the tuning key `broadcast_interval_ms` overrides it.
We had already chosen a longer default from the busy model when the real machines turned out to use only 1.8 of 8 cores.
On those machines, one run with half the interval had 72 / 109, against 67 / 93 and 74 / 104 for the default. Its lane stage fell by 2.6 ms, which the hosts' noise exceeds.

## Timers and orders that lost

`experiments/lane-timers.patch`, against 67.0 / 84.5 on healthy machines:

| Design | Result |
| --- | --- |
| A batch is timed to reach the leader 2, 4 or 6 ms before it packs (`ALIGN`) | 67.7 / 87.6; 66.6 / 85.5; 67.4 / 87.5 |
| The interval falls from 16 to 5 ms with the distance to the leader and to a quorum (`DISTANCE=5`) | 68.2 / 85.2 |
| The same from 12 ms, for 14% more writes | 67.1 / 83.9 |
| A lane that is not broadcast always goes to two leaders (`TWO`), at 5,000 tx/s | 60.3 / 76.1 against 60.7 / 77.4, for a third more bytes |
| A batch goes to the leaders and the distant peers first (`FIRST`), on busy machines | p50 87 against 88 |
| A proposal goes to the distant peers first (`FAR`), on busy machines | p50 89 against 88 |

Alignment can save at most half a slot minus its margin. A batch that misses its slot loses a whole one, and a distant origin sends most of a window's batches before it has seen that leader's first block.

## The first second of a load

On the real machines, the first second had a p99 of 106 to 131 ms in four runs at 100,000 tx/s with the default tuning. The metrics after that second show two causes.

- Of the traced transactions that took over 128 ms, 61 to 94% had waited in the outbox, and their mean wait was 60 to 72 ms, which is one confirmation. Most were on the same few busy origins in every run.
  That fits the limit of 16 unconfirmed entries per paid fee: on a new network, the busiest wallets start with 16, and have 272 after one confirmation. We kept the limit, because it bounds unpaid block space.
  Each paid fee raises it by 16, so it does not apply to a burst on top of a running load.
- At 300,000 tx/s, a missing batch caused another 19%. Congestion windows that grow from idle would explain that; we did not isolate it.

## A sudden load on one lane

With `one-sender`, the real machines had a p99 of 311 ms, and of about 130 in steady seconds. At the start, and whenever the client moved to another origin, the slow transactions waited 135 to 190 ms in the outbox.
An idle lane's pace followed its mean in the last eight blocks, which reach the origin five slots late. It therefore gained about 48 KiB per 13 slots, and needed about 400 ms to reach 150 KiB per slot. Its wallet could also have only 100 kB in transit.

The pace now also follows the lane's own last intervals, up to an eighth of a full block, and an idle lane gets an equal share of the blocks' spare capacity. That wallet starts with about 300 kB.
Only a test of the mempool has checked this. A flood also starts sooner, so [its effect on other clients](lanes.md) needs measuring again.
