# The overlay for thousands of validators

## Problem

A full mesh at 3,000 validators means 3,000 connections each and 18,000 messages per validator and slot. The target is three validators per core, where a
message costs 60 to 100 us and a BLS verification about 2 ms. Opening a connection can take seconds there, so connections must be few and stable.
The consensus rules must not change, and faulty relays under a third of the stake may cost time but not progress.

## Options

Compared by arithmetic; only the last was built.

| Option | Frames sent per validator and statement | Why not |
| --- | --- | --- |
| All-to-all in the row, then in the column | 108 | 35 ms of CPU per slot and validator. Kept as the fallback's worst case. |
| A tree to one root | 2 | Four hops, and each inner node is a single point of failure. |
| Gossip of arbitrary aggregates | tens | Overlapping BLS aggregates cannot be added. Fixed rows make them disjoint. |
| **Three aggregating columns** | about 9 | Three hops and no root: each member of a column forms the certificate, which it has to verify anyway. |

Blocks travel whole over two hops. At 1,000 tx/s a block has 48 kB, so one frame per validator is far cheaper than 108 shards.

The overlay forms certificates itself instead of feeding the core's collector, which keeps one part per sender and rebroadcasts only entry proofs.
A shared cache makes the core's own check of each certificate free.

## Virtual time

`cargo run --release -p mesa-overlay --example simulate -- N --loss-percent 10`, seed 1, 40 slots per phase, 1,000 tx/s. The cores and overlays are the real ones. The costs are
a model: three validators per core, 80 us per frame at each end, 8 ns per byte, 1.7 ms per verification, 5 ms per block, 1.5 to 3 ms one way.
Times run from the proposal to each validator's confirmation; a client also waits for the next slot.

| Validators | Slot, ms | p50 / p99 ms | Frames / kB sent per validator and slot | 10% silent: blocks, p99 | 10% known down: blocks, p99 | Blocks after a healed partition |
| --- | --- | --- | --- | --- | --- | --- |
| 300 | 172 | 66 / 70 | 17.6 / 31 | 41, 348 | 41, 70 | 28 |
| 1,000 | 228 | 94 / 99 | 18.9 / 40 | 19, 604 | 32, 101 | 30 |
| 3,000 | 320 | 150 / 157 | 18.7 / 58 | 31, 1,091 | 37, 190 | 40 |

## What went wrong

**The fallback kept an overloaded network overloaded.** The first two runs of 200 processes, on a 32-core VM that other work had at load average 50 to 130, confirmed 22% and 1% of
their transactions. In the second, the overlay threads used 80% of the validators' CPU. Late certificates look like lost ones, so every statement escalated to all columns; every validator then verified
its row's sum before each send, and each better sum that gossip brought. `--cpu-slowdown` reproduces this. At 5 the host has less CPU than the fault-free case needs.

| Change, with `--cpu-slowdown 5` | Blocks | p99, ms | Cost |
| --- | --- | --- | --- |
| None (600 validators, 60 slots) | 26 | 4,727 | |
| A certificate restarts the retry timers of its kind | 30 | 1,911 | With 25% down, p50 rose from 642 to 911 ms |
| The same (300 validators, 100 slots) | 8 | 8,491 | |
| Also: verify only certificates until a forgery is seen, and abandon superseded statements after round 2 | 75 | 1,063 | A first forgery costs a retry; an honest aggregator is blamed for it for a while |

The last two changes were measured only together. At `--cpu-slowdown 8` the network still confirms only 6 blocks in 100 slots.

**A start was quadratic.** R2 asks every validator, which is 9 million routed replies at 3,000. With an intact disk R2 only looks for a stale one, and only neighbors ever see a
validator's shares, so it now asks them. Recovery from a lost disk (R3) still needs a real quorum.

The first version asked everyone only after 20 window timeouts without 2/3 of the neighbors. The promise checker found that 70 validators, restarted with 23 disks wiped, then
confirmed nothing for 28 s. The wait now grows with the validator count, from 1.5 timeouts. Some of those requests were also lost, when a relay's random choice led back to the origin. Raising the limit from four relays to twelve did not help alone; relays now skip visited validators.

**Replies chose their own relays.** With 25% silent, a read needs most of the remaining validators, and the request and its reply each had to find a working path. Reads
timed out. Replies now follow the request's path.

**The grid alone is not connected under a third of faults.** Two faulty rows and two faulty columns cut off the validators where they cross; at 3,000 validators, 900 faulty ones cut off 100,
which together deny a quorum. Hashing ids to cells would stop only an adversary that chooses before the genesis, and would raise the hosts that each host talks to from about 70 to 320.
Shortcuts after a stall handle it, and a test builds this case.

**The extra columns missed dissent.** Ids that do not fill a row never aggregate, so they saw no veto from other rows. Three row peers now forward dissent to them.

**Huge pages tripled the idle footprint.** `mesa bench --local 4 --rate 1000 --wallets 2000 --tuning core_count=1` peaked at 106 MiB per validator, and at 35 MiB with `MIMALLOC_ALLOW_THP=0`. A validator with one core now disables them.

## Real processes

`mesa bench --local N --wallets 2000`, one run each, on the same VM at load average 100 to 350 from other work, so these show function rather than speed. No run had a violation.

| Validators | Options | Confirmed | p50 / p99 ms |
| --- | --- | --- | --- |
| 70 | `--rate 1000` | all | 184 / 555 |
| 70 | `--rate 500 --fault scheduler-race` | all, after the veto and the tie-break | 182 / 599 |
| 70 | `--rate 500 --fault kill:7` | all | 483 / 2,472 |
| 200 | `--rate 300 --chain slot_duration_ms=320` | all | 1,880 / 4,317 |

`mesa check-promises --local 70 --tuning core_count=1 --faults kill,kill-all,pause,wipe --seed 9 --max-fault-ms 2000 --seconds 20` passes. Its longest confirmation gap, which
includes the faults themselves, fell from 34 s to 13 and 14 s (two runs) with the shorter wait at a start.

## Real machines

One-core VMs with three validators each, at 1,000 tx/s. The next section has the method.

| Validators | Hosts | Confirmation p50 / p99 ms | Notes |
| --- | --- | --- | --- |
| 300 | 100 | p99 290 | No violation |
| 3,000 | 1,000 | 451 / 1,595 | Finality 10.5 s |

At 3,000, a scheduler race on every validator was vetoed, and the network survived the loss of 10% of the hosts. Cutting off 30% left a gap of 8 s, and the validators that were cut off needed up to 40 s to catch up.

- **The model was optimistic about the tail.** With half a slot of waiting it predicts a p50 near 310 ms and a p99 under 500 ms. It gives all hosts one speed and the network no loss or setup delay; which of these explains the difference was not measured.
- **Memory missed the 150 MiB target after faults.** A validator held 44 MiB idle and 92 to 105 MiB under load, but 208 MiB after the faults. The cause was not traced; the allocator never returns memory, so any peak stays.
- **The promise checker's recovery check failed** in the first run, with the other 18 clean. A finalized `getAccountProof` had a fixed timeout of 5 s, which is shorter than finality at this size.

## Costs by network size

1,000 tx/s over 5,000 wallets, one run of 20 to 40 s each. From 300 validators on, each one-core machine runs three of them, with
`mesa genesis --validators-per-host 3 --tuning core_count=1 --tuning forward_interval_ms=20` and `mesa bench --failover-ms 3000 --send-interval-us 10000`. One of the 1,000
machines had 4 cores and also ran the clients. Costs are per validator and block, averaged over the 20 validators that served clients. These runs used commits shortly before `f1b45f9`, and have not been repeated.

| Validators | Machines | Slot | Confirm p50 / p99 | Final p99 | Messages | kB sent | CPU | MiB |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 4 | 1, loopback | 16 | 13 / 23 | 536 | 10 | 4 | 5 | 198 |
| 300 | 100 | 172 | 196 / 346 | 5,784 | 23 | 28 | 15 | 90 |
| 999 | 333 | 228 | 258 / 421 | 7,729 | 26 | 37 | 17 | 92 |
| 3,000 | 1,000 | 320 | 451 / 1,595 | 11,756 | 30 | 69 | 20 | 92 |
| 3,000, with the promise checker | 1,000 | 320 | 395 / 905 | 11,010 | 35 | 68 | 21 | 96 |

Every transaction was confirmed and finalized, and the promise checker passed. An idle validator of the 3,000 holds 45 MiB and 108 connections.

In a further run of 130 s at 3,000 validators, a scheduler race on all of them was vetoed, 30% of the machines were partitioned off for 15 s, and 10% were then killed. The longest
gap in confirmations was 7.9 s and the history check was clean. The promise checker's 18 safety checks passed there, and its final audit did not finish. 1.1% of the transactions took over 41 s, and memory rose to 208 MiB.

## Page faults in a load's first seconds

With lanes, 300 validators on 30 machines had a p99 of 466 ms against 234 on `772eec4`, only in the first 9 s. We first suspected the mempool's allowance for a busy wallet, but all wallets were slow,
and `perf record -e page-faults` pointed at the caches. Every signature was looked up in two verdict caches that an overlay never fills, and the key caches were mapped by the first large block.
Blocks now skip the verdict caches until a batch has been verified, and a start maps the key caches unless the state is a demo's.

66 local validators at 1,000 tx/s for 8 s, optimized dev builds, three alternated runs at load averages of 22 to 79. The two changes were measured together.

| Build | One validator's page faults under load | First second's p99, ms | Later seconds' median p99 |
| --- | --- | --- | --- |
| Before | 18,200; 18,000; 19,000 | 274; 294; 909 | 216; 290; 1,236 |
| After | 5,700; 5,600; 6,000 | 228; 235; 311 | 224; 258; 344 |

The latencies mostly follow the machine's other load. An earlier run before the change fell from 802 to about 300 within 4 s, while `772eec4` stayed between 241 and 311.

## 5,000 tx/s

A block then has 240 kB at 3,000 validators, and each host in the leader's row sent 162 copies per slot. A relay now divides its column into groups of up to its square root.
`mesa-simulator measure N --rate 5000 --slots 12 --loss-percent 10`, as blocks and p50 / p99 in ms from the proposal to the confirmation:

| Validators | Relays | No faults | 10% silent | 10% known down |
| --- | --- | --- | --- | --- |
| 300 | Whole columns | 12; 118 / 126 | 9; 195 / 535 | 16; 123 / 617 |
| 300 | **Groups** | 11; 101 / 106 | 9; 196 / 543 | 17; 105 / 649 |
| 3,000 | Whole columns | 9; 435 / 642 | 7; 502 / 834 | 7; 449 / 1,075 |
| 3,000 | **Groups** | 11; 219 / 225 | 5; 496 / 803 | 19; 222 / 240 |

A dead leader costs 10 slots, so the block counts with faults vary widely. With silent relays the gain is lost, because a block now depends on two of them.
For that reason the leader's row has no groups. Announcing each block to the whole column might restore it, but under overload the resulting requests would multiply the relay's copies; it was not built.
The default block limit rose to 512 KiB, because 256 left no capacity above this rate. Rules version 5 replaces the groups with [shards, which that entry measures on a refitted model](overlay-shards.md).

## Restarts

After a power loss, 300 validators took 24 to 27 s to confirm again. Twelve processes that hold nearly all stake of a genesis of 3,000 showed two further costs.

| Cause | Before | Change |
| --- | --- | --- |
| The first snapshot came after 1M transactions | 21 s of replay | A small state is snapshotted in every period |
| The current and the next leader have forfeited their windows, and only a mesh shows that | 32 slots after the last start, simulated, and 47 in two of eight runs | Those windows get a quarter of the timeout: 15 and 31 slots |
| A replaying validator asked all validators for R2 replies although it had enough | Not measured | It asks only neighbors |
| The validator verified 3,000 proofs of possession | 1.8 s of CPU per start | Once per data directory: 0.2 s |
| The check of served answers verified them again | 3.5 s of CPU per start | It relies on the validator's check: 0.3 s |

Skipping the signatures of confirmed blocks in a replay was not built, because it would weaken the auditor. At 3,000 validators an integer division also made every snapshot phase 0.
