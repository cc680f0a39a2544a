# Following the bottleneck on 40 machines

## Setup

40 virtual machines of 8 vCPUs (AMD EPYC, 2 to 3 ms round trip through a user-space tunnel that runs on the same cores), 4 more for the load,
3M wallets, 20M accounts, `mesa bench --rpc ... --shard I/4`. The rows below are **single runs of 8 to 16 s on a fresh network**, first second
included, and the machines changed between rows, so differences under about 20% are noise. Stage times are medians of `mesa_stage_seconds`, in ms.
Several changes were measured together on the machines; where a change has its own number, it is from its own journal entry.

## The baseline saturated with the cores 40% idle

At 50,000 tx/s it was near the target ([baseline.md](baseline.md)). At 150,000 to 200,000 p99 was seconds, although `top` showed 36 to 43% idle and 20% system time.

| Step | Rate | Pack | Until executed | Client p50 / p99 | What the profile showed next |
| --- | --- | --- | --- | --- | --- |
| Baseline | 200k | 17 | 47 | 56-263 / 2,000-4,600 | Packing walked the read view for each nonce, and a late block made the next one larger |
| Dense nonce table, mimalloc, workers at nice 10 | 200k | | | 90 / 320-515 | |
| The same | 250k | 11 | 128 | 260-440 / 630-7,500 | Storage took 14% of the machine, mostly in `init_pages_in_batches`; the execute thread was 30% busy and waited behind signature batches |
| Packing prepared ahead, heap prefaulted and never purged, own threads for each executor | 200k | | | 80 / 160-380 | |
| The same | 230k | 3 | 39 | 112-144 / 460-2,000 | Machines differ: see below |
| Direct I/O in storage | 200k | 2 | 20 | 74-88 / 220-1,340 | The slowest machines are out of CPU |

Ranges span the four load machines, each of which uses ten validators.

**Fresh memory is the expensive thing in these VMs.** The host maps a guest page on first touch, and takes freed pages back. Page-cache growth from the log, the
receipts and above all snapshots stalled whole vCPUs. The roofline, which was measured on warm memory, had no line for it. Direct I/O alone cut system time from
22 s to 10 s in a local run ([block-log.md](block-log.md)).

## The slowest machines set p99

Per-machine figures at 230,000 tx/s, all executing the same blocks:

| Machine | Idle | Steal | Until executed, mean |
| --- | --- | --- | --- |
| Fastest | 56% | 0% | 11 ms |
| Median | 30% | 0% | 38 ms |
| Slowest five | 20 to 24% | 0 to 6% | 119 to 741 ms, growing |

The quorum needs only 27, so the chain keeps up. But a validator reports an outcome only after it has executed the block itself, so the clients of the slowest
few machines (an eighth of all traffic) set p99. The limit is therefore the CPU per transaction of the slowest machine, not of the median one.

A validator's CPU at about 260,000 tx/s, as shares of the machine: both signature checks 24%, the auditor's execution, invariants and hashing 8%, the primary's 4%,
the tunnel 6%, history 3%, transport 3%, erasure coding 2%, RPC and admission 2%, the log 1%. The marginal cost is about 15 us per transaction, and about 1.2 cores are
spent whatever the load (messages, small batches, wake-ups). 400,000 tx/s would take 7.2 cores on the median machine before the tunnel.

**Wrong guess:** with our own verifier at 2.3 us ([signature-verification.md](signature-verification.md)), the sum of the parts said 400,000 tx/s would fit with room to spare. The parts were
measured on one machine's cores; 40 VMs that burst at the same instant share hyperthreads and caches, and signatures fell from 77% of the cost to under half.

## Slot length

At 50,000 tx/s. "Steady" is the typical per-second p99 after the first three seconds.

| Slot | p50 | Steady p99 | Finality p99 | CPU per transaction | At 200,000 tx/s, p50 / p99 |
| --- | --- | --- | --- | --- | --- |
| 30 ms | 47 | 78 | 1,133 | 37 us | 106 / 201-218 |
| 20 ms | 39 | 68 | 770-850 | 39 us | 78 / 219-1,343 |
| 15 ms | 36 | 58 | 700 | 42 us | not run |

The default is 16 ms: it is the reference load that matters most, and 20 ms misses the 750 ms finality target. Long slots are steadier near saturation, because batches
are larger and messages fewer, but at 30 ms p99 was above 150 ms there too and finality reached 1.5 s. We first concluded from this table that an adaptive slot would not help, and then built one to check: `slot_doubling_bytes` (now `experiments/slot-doubling.patch`)
lengthens the slot after a block in proportion to its payload. Single runs of 12 to 14 s on the same machines, p50 / p99 and finality p99:

| Load | Fixed 16 ms | Adaptive | Fixed 12 ms |
| --- | --- | --- | --- |
| 250,000 tx/s, doubling at 2 MB (29 ms on average), an earlier build | 104 / 398, 1,055 | 116 / 232, 1,294 | |
| 270,000 tx/s, doubling at 4 MB | 89 / 179, 830 | 86 / 225, 1,014 | 87 / 588, 1,051 |
| 270,000 tx/s with collectors | 74 / 152, 746 | | 79 / 167, 771 |
| 50,000 tx/s with collectors | 34 / 49, 586 | | 33 / 49, 446 |

It saves about 4% of the CPU, which keeps a machine that was falling behind from doing so. But dissemination and execution take longer for a larger block, so it never brought p99 under 150 ms
at a rate where the fixed slot missed. It is off by default. 12 ms slots only shorten finality.

## Dissemination

| Mode, 20 ms slots | 50,000 tx/s, p50 / p99 | Dissemination p50 / p90 | 200,000 tx/s, p50 |
| --- | --- | --- | --- |
| Erasure coding, 2x | 39 / 82-100 | 8-11 / 22-25 | 74-88 |
| Erasure coding, 1.5x | 40 / 102-108 | | 75-87 |
| Whole block to each peer | 92 / 1,400-2,500 | 24 / 199 | not run |

Direct broadcast needs 2.4 Gbit/s from the leader at the reference load, which the tunnel cannot carry, although it saves 8 us of CPU per transaction. 1.5x gained nothing
measurable and decodes with fewer losses, so 2x stays. Both were `[tuning.dissemination]` settings until commit cac4a66, and remain in `DisseminationOptions`. Dissemination times include clock offsets of up to 20 ms.

## From 150,000 tx/s to the current rate

Each row adds to the one above, and is one run of 12 to 14 s. The machines changed between some rows, and their neighbors' load changed within minutes: one build gave p99 of 796, 314 and 1,458 ms
at 220,000 tx/s in three runs that differed only in scheduler settings. Each change's own figure is in its entry.

| Step | Rate | p50 / p99 | CPU per transaction, us |
| --- | --- | --- | --- |
| 0.1.0, on a new network | 250k | 297 / 4,768 | 18.3 |
| The same, after an earlier run had grown the heap | 250k | 116 / 856 | 18.4 |
| The whole heap prefaulted; cheaper [history](storage-cost.md) and [auditor](auditor.md); [executors pipelined](guard.md) | 250k | 104 / 398 | 16.8 |
| The auditor's signatures batched by key, its invariants on compact lists; prefetching | 250k | 77 / 148 | 14.9 |
| The primary's [key cache](signature-verification.md) | 270k | 89 / 179 | 14.6 |
| [Collectors](collectors.md) | 270k | 74 / 152 | 14.5 |

- **The prefault had mapped only half of its heap.** Page faults were 5.5% of the machine in the first seconds at 250,000 tx/s. Slow blocks made larger blocks, which needed more memory. mimalloc adds a header
  to a 16 MiB allocation, so only one fits in each 32 MiB of its arena, and the other half stayed unmapped. With 1 MiB chunks, and 1.6 GB instead of 0.64, memory is flat from the first second.
  **Wrong guess:** we first blamed its use of several arenas. One 12 GiB arena changed nothing.
- **Packing** took one cache miss per transaction, in sequence. Reading a turn's 64 wallets first takes 5,000 transactions of distinct wallets from 3.6-4.7 ms to 1.9-2.0 (three runs each, cold caches).
- **Scheduler settings gained nothing.** With 200 us time slices for the network, consensus and RPC threads and 10 ms for the signature workers, p99 at 280,000 tx/s was 147, 223 and 180 ms, against 169, 164
  and 172 without, alternating. `SCHED_IDLE` for the workers was worse in its one run.
- **TCP windows are not a limit.** `ss` showed them limiting a peer connection for at most 0.1% of the time.
- [Early outcomes](early-outcomes.md) remove one slow machine from p99, and do not raise the rate.

## What bounds the rate now

At 270,000 tx/s a median machine has 5.1 of its 8 cores busy, and the slowest over 6:

| Work | Cores | Why it stays |
| --- | --- | --- |
| Both signature checks, with decoding | 2.0 | Over half is inside the auditor's library. Replacing it with more of our own code would remove the independence that it is there for |
| The network stack | 1.6 | It depends on frames, not on the load, and 1.2 of it is outside the validator |
| Both executions, invariants and hashing | 0.85 | Mostly cache misses in 20M accounts |
| Admission, mempool, coding, log and history | 0.65 | |

The cores are not full, but latency is: a block needs about 55 ms of CPU, and all of it arrives at once. At each change of leader, the next block also waits for the last one's dissemination,
so it is up to three times as large, and those blocks are the p99. Before the collectors, this fed back at 300,000 tx/s until every block was full. 400,000 tx/s would need 6.8 cores on the median machine and over 8 on the slowest.

Not tried: longer windows, or letting the next leader build on a list of nonces before it has the block. Both change consensus rules.

## What the fault runs on these machines got wrong first

- The first 600 s run restarted each validator as soon as the old process's main thread had exited. Its other threads still held the data directory's lock, so the new process
  refused to start, and the rolling restart took 39 validators down for 140 s. Nothing was lost, and the network resumed when they were started again. One validator had been down
  since an earlier restart for the same reason, which turned "13 down" and two of the partitions into a loss of quorum. The 190 s run repeats those cases and waits for the process to end.
  Neither the single power loss nor the second scheduler race of the first run took effect under load, because both fell inside that outage.
- At 3,000 validators the promise checker's final audit failed once: a finalized account proof waits for finality, which takes 10 s there, and the server gave up after a fixed 5 s.
  The timeout now follows the slot length. The repeat that passed had no faults in it.

## The final runs

- Seven runs gave no result and were repeated. In one, signing for `one-sender` ended after the common start time. One began before the validators were up. In five, one machine had
  disappeared, and the load generator's attempts to reach it delayed its start. No run with a result was dropped.
- A first run of 640 s of random faults, before the last change to the [collectors](collectors.md), also passed: 32.0M transactions, 22 checks, and 242 restarts that were ready within 2.5 to 12.9 s.
- 250,000 tx/s missed 150 ms by 5 in its one run of 60 s, although a typical second had a p99 of 118: four seconds were at 170 to 326.
- A network of 20 validators of release 0.1.0 and 20 that had been restarted on this build, with their data, ran 50,000 tx/s for 12 s with a p99 of 56 ms and no violation.

## The 3 s stall at the start of the fault runs

All three fault runs in which we looked for it stopped confirming for 3 s, one second in and before any fault. **Wrong guess:** we blamed the loop device under the log, and even reproduced a similar stall by flushing a
file to it ([storage-cost.md](storage-cost.md)). What those runs had in common was the promise checker, which opens wallets and accounts at its start.

One local validator with 20M accounts at 2,000 tx/s reproduces it without a loop device: the longest confirmation is 3,211 ms, memory grows by 867 MiB, and half of the profile is page faults in `storage-state`.
The tables in `storage/src/state/table.rs` are vectors at exactly the snapshot's length, so the first appended record copies one.

It is not fixed. Reserving in `Table::new` would move the copy into every start. The snapshot reader should allocate spare capacity, or better, the table should be a list of fixed segments, which also removes the later doublings.
