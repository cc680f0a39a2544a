# Toward 500,000 tx/s and a p99 of 40 ms

The last part of this entry covers [lanes](lanes.md). The first records what was tried before them on the 40 machines of [speed.md](speed.md), and what the runs suggest. Every row is a single run of 8 to 14 s, given as the range over
the four client hosts. The three sets of machines differed, so compare only within a table. The last two tables are of one set.

## Shorter slots with fewer frames

The cheap test of relay trees needed no code: 8 ms slots, with fewer relays through the former `relay_count` setting (commit `cea733d`). One machine of this set was starved by its host,
and its client host is left out.

| Slot | Shards | Rate | p50 | p99 | Finality p99 |
| --- | --- | --- | --- | --- | --- |
| 16 ms | 16 of 32 | 50,000 | 34-36 | 61-76 | 638 |
| 8 ms | 16 of 32 | 50,000 | 33-36 | 67-86 | 387-397 |
| 8 ms | 4 of 8 | 50,000 | 29-31 | 101-105 | 427-430 |
| 8 ms, forwarding every 2 ms | 1 of 4 | 50,000 | 33-37 | 117-121 | 474-477 |
| 8 ms | 16 of 32 | 10,000 | 23-24 | 45-51 | 319-322 |

Eight relays gain 4 ms at the median and lose 30 at p99, presumably because a few slow relays are no longer masked. The last row was the stopping test: with nearly empty blocks, which go
directly to everyone, 8 ms slots still miss 40 ms. So relay trees were not built. 8 ms slots do meet 400 ms of finality, but doubled p99 at 250,000 tx/s, and the default stays 16.

## CPU per transaction

At 300,000 tx/s it fell from 13.8-14.7 us (`cac4a66`) to 11.7-12.6, although the invariants, the comparison of published bytes and the check of served answers were added. Without that check it is 10.3-11.4.
Each change's own gain is in [auditor-signatures.md](auditor-signatures.md), [signature-division.md](signature-division.md), [signature-verification.md](signature-verification.md), [scheduler.md](scheduler.md) and [execution-cost.md](execution-cost.md).

**Wrong guess:** that CPU was the only limit. At 300,000 tx/s a median machine now has 3 to 4 of its 8 cores idle, and latency is still poor.

## Collapse under a backlog

| Commit | Change | Rate | p50 | p99 | Skipped slots |
| --- | --- | --- | --- | --- | --- |
| `cac4a66` | | 300,000 | 115-122 | 236-270 | 0 |
| `1cf24ee` | Slot deadlines and fair forwarding | 350,000 | 2,560-6,087 | timeout | 100 |
| `1cf24ee` | | 300,000 | 109-119 | 425-1,157 | 22 |
| `116b8ab` | Lower quotas while blocks are full | 300,000 | 453-1,162 | 7,893 to timeout | 69-73 |
| `a60711c` | A wallet's limit follows the block size | 300,000 | 667-2,236 | 8,421 to timeout | 77 |
| `6c373e5` | Deadlines follow the block size | 300,000 | 164-216 | 2,451-5,513 | 3 |
| `6c373e5` | | 260,000 | 55-57 | 124-132 | 0 |
| `6c373e5` | `served_check_cpu_percent=0` | 300,000 | 63-71 | 146-154 | 0 |

The 48 ms allowance that keeps a slow leader out of p99 at the reference load abandoned honest leaders whose blocks had 2 MB. Each abandoned window made the next blocks larger. We first blamed the forwarding
quotas, twice. Lowering them cut the packing of a full block from 22-27 ms to 17, but did not end the collapse. The load margin ended the skipped slots.

**What remains is worse than `cac4a66` at this rate.** On `6c373e5` the run held a p99 of 135 to 180 for three seconds, and after one delay it never drained its backlog. Fair queuing then puts the whole
deficit on the busiest wallets. The run without the check of served answers had no such delay; one run does not show that the check causes them. The check takes about 0.35 cores at this rate.

Runs of 30 s at 250,000 tx/s on a new network show the same. Each had 9 or 10 skipped slots. The new build's other seconds had a p99 of 90 to 170, but it took 5 s to drain the backlog from its first seconds:

| Build | p50 | p99 |
| --- | --- | --- |
| `cac4a66` | 91-116 | 377-487 |
| `6c373e5` | 60-70 | 556-3,219 |
| The same without the lower quotas for full blocks (`experiments/uniform-forwarding-quotas.patch`) | 63-76 | 1,109-3,299 |

So the quotas are not the cause either. Not examined: the leader's equal turns per origin together with the bulk lane, and the 0.7 GiB that the heap grows by in each such run.

Later restarts of that set on a new genesis with the same chain id left the validators `catching_up`, on both builds, and their runs gave no result. The logs were not kept. The likely cause is a process of the
previous network that was still running, whose replies make every new validator treat its disk as stale (R2).

## The likely limit

With a backlog, full blocks of 2 MB arrived every 34 ms instead of 16. The leader uploads each twice over, so that is about 120 MB/s, or 350,000 tx/s before any delay. This is inferred from the interval;
the tunnel's upload was not measured by itself. If it holds, streaming the data shards would smooth the load but not raise this limit, and 500,000 tx/s needs origins to disseminate their own batches,
so that a block carries only references. Neither is built.

The next leader also still waits for the whole parent block, so a window's first block is two to four times as large as the others.

## With lanes

Single runs of 5 to 10 s, as p50 / p99 in ms, on six sets of 40 machines. Compare only within a row.

With dissemination out of the way, the limit is CPU time on the slowest third of the machines. A machine saturates at about 6.8 of its 8 vCPUs, and the slowest needs 1.5 to 1.7 times the CPU time of the fastest for the same hashing.
At 400,000 tx/s the fastest executed a block 11 ms after it arrived, the 27th, which a quorum needs, after 45, and the last few after over 400.

| Work at 500,000 tx/s, median machine | Cores |
| --- | --- |
| Both signature checks, divided | 1.6 |
| The tunnel, the kernel's network work and time lost to the host | 1.3 |
| The auditor's execution, invariants and hashing | 0.7 |
| The primary's execution and hashing | 0.5 |
| Transport, lanes, and RPC with admission | 0.3 each |
| Consensus, the log, the committer, storage and the sampled check | 0.8 |

| Change | Result |
| --- | --- |
| [Fetching only the awaited receipts](early-outcomes.md) | At 400,000 tx/s, the two slowest validators' clients went from a p99 of about 800 to about 240, with 205 on the fastest. The largest single gain |
| Cheaper signature checks ([primary](verification-on-arrival.md), [auditor](auditor-signatures.md)) | 1.86 to 1.38 cores at 400,000, on different machines |
| The sampled check's budget includes the server's time | 0.26 to 0.05 cores |
| Signature workers in `SCHED_IDLE` | Kept. 400,000: 90 / 150 against 97 / 225. The block interval fell in all five comparisons. p99 was worse in two of them, both before the receipts changed, because slow machines then lag more |
| Executors at nice 5; time slices of 0.1 ms for the network threads | Within the noise |
| Pinning threads, or partitioning the cores | 121 and 159 at the median, against 106 and 121 without |
| Real-time priorities | Execution fell from 36 ms to 20, and on the slowest machine from 817 to 56. But the tunnel and the disk's kernel threads starved, and p50 rose to 157 |
| A `sched_yield` that does nothing | Halved the thread pools' time in run queues, and changed no stage |
| 20 ms slots and 16 ms batches | 0.7 cores less, and 86 / 209 against 93 / 336 at 400,000. 16 ms slots gave no clear gain at 500,000. |

**Wrong guess:** that the scheduler was the limit, because threads waited about as long as they ran while two vCPUs were idle. Eleven scheduling variants moved the waiting from one thread to another.

## Fewer frames and longer slots

Restarting 40 validators for each variant cost minutes, and the machines' speed drifted meanwhile. `experiments/top-rate-switches.patch`, on commit `b777fdd`, reads switches from a file instead, so one load of 60 s compares
twelve variants of 5 s. Each row is the median second's p50 and the range of its seconds' p99, on one set of machines.

The counters had shown what to try: the kernel took 1.5 cores at 50,000 tx/s and at 500,000 alike, and 40% of the frames were consensus messages.

| Change alone, at 450,000 tx/s | p50 | p99 | Busy cores | Packets/s |
| --- | --- | --- | --- | --- |
| None, three times | 81-91 | 117-167 | 5.6-5.7 | 7,700-8,100 |
| **A window's last ACK and vote go to collectors, and their broadcast waits for the next batch** | 74 | 110-118 | 5.7 | 5,800 |
| **16 ms slots** | 80 | 117-154 | 5.6 | 6,500 |
| Batches every 28 ms | 109 | 173-627 | 5.5 | 6,900 |
| The primary hashes on one thread | 87 | 123-138 | 5.8 | 8,000 |
| One signature batch per block and verifier | 103 | 141-154 | 5.9 | 7,900 |
| Relays change per window instead of per batch | 86 | 122-134 | 5.8 | 7,800 |
| Every relayed batch waits for a quorum | 96 | 145-199 | 5.7 | 8,200 |

| At 500,000 tx/s, with the deferred broadcast | p50 | p99 | Busy cores | The slowest machine's lag, ms |
| --- | --- | --- | --- | --- |
| 10 ms slots | 79 | 108-124 | 5.7 | 360 |
| 13 ms | 83 | 118-137 | 5.6 | 197 |
| **16 ms**, twice | 77-79 | 108-165 | 5.2-5.3 | 84-111 |
| 20 ms | 82 | 118-137 | 5.3 | 139 |
| 16 ms, and lagging validators verify confirmed blocks too | 81 | 127-227 | 5.4 | 335 |

Both bold changes were kept (rule P5). A slot length that follows the chain's block lengths needs no clock or message, and every validator derives the same one. At 350,000 tx/s it saves 0.35 cores at equal latency.

On slower machines, one validator then fell behind for good, and each of its windows stopped the chain for 130 ms. **The deadline clock never ran at this load,** because it stops while an execution is over a slot old.
No peer became late, and no window was due. Lateness now also counts windows, and the due time follows real time. At 350,000 tx/s with one validator killed, p99 went from 209 before this part's changes to 96.

Rejected:

- On a third set of machines, none of these moved p50 beyond the controls' 95 to 119: admission in rounds of 4 ms, collecting frames every 6 ms, no conflict analysis, storage threads in `SCHED_IDLE`, workers in `SCHED_BATCH`,
  and batches every 12 ms. The first three with serial hashing saved about 0.15 cores.
- **No signature checks for a block that a quorum has already confirmed.** Except for one control of the first table and the last row of the second, all had this switch on, to keep one variant's lag out of the next. It bounds a slow machine's lag and
  leaves the proof of coverage intact. But that validator would then take signatures on the quorum's word, and it needs a rollback for blocks with a forgery. Early outcomes already hide most of the lag.
- Assigning each signature to about 17 validators per verifier instead of 27, with signed statements that they accepted it. By reasoning only: it saves 0.5 cores, but a vote then waits for 14 of each 17, and for another hop.
- Two collectors instead of three, and an early copy of each batch for the leader: no gain at 50,000 tx/s, and more seconds with a high p99.

## The slowdown after two seconds

On `6840ba9`, all three runs at 500,000 tx/s slowed on every validator 2 to 5 s into the load. Resident memory grew by 300 to 550 MiB in those seconds and then levelled off: the [prefaulted heap](heap-prefault.md) had run out, as a cause or as a result of the backlog.
On a development VM, the first write to a huge page took about 10 ms if the host had to map it, and 0.1 ms otherwise. Commit `b6e1369` prefaulted 112 bytes per account instead of 80.

`mesa bench --local 4 --wallets 3000000 --accounts 20000000 --rate 500000 --seconds 6 --tuning core_count=8`, optimized dev build, two alternated runs:

| Bytes per account | Resident MiB at the start | Growth under load | Page faults after the first second |
| --- | --- | --- | --- |
| 80 | 5,830 | 229, 176 | 172, 135 |
| 112 | 6,480 | 18, 22 | 40, 49 |

That machine was overloaded at this rate, so the effect on latency is inferred, not measured. No thread's CPU time rose at 1M transactions. The history thread takes about 50 ms more at regular intervals,
and snapshots start on four validators every 300 slots throughout a run, so neither explains a single slowdown.

It was reverted, because it takes an idle validator to 6.3 GiB, above the target of 6, for a gain that no run has shown. It is the first thing to measure next.

## Sets of machines

Every run of 40 s or more at 500,000 tx/s since the deferred broadcast, each row on another set of machines. The sets differed more than the commits.

| Build | p50 / p99 | Seconds without a delay, p99 |
| --- | --- | --- |
| The switches, mostly without signature checks of confirmed blocks, on a network that had run other loads | 80 / 127 | 108-137 |
| Shortly after `9852382` | 89 / 194 | 113-138 |
| `1792a82` | 98 / 254 | 126-161 |
| About `78bbb6a`, with changing switches | 104 / 423 | 133-169 |
| `6840ba9`, three runs | [208 to 717](figures-of-0.3.0.md#latency-by-load) | 113-171 |

On the set of `1792a82`, 15 s at 50,000 tx/s had a p99 of 48 and a finality p99 of 390. Seven paid floods raised that p99 to 54-59, and that of their own validator from 51 to 59-76.
