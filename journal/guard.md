# The guard's pipeline, undo and evidence

## Undo is copied before the block runs

The obvious undo logs each write and replays the log backwards in block order. After a scheduler race that order is not the
order of the writes, so the rollback would restore a wrong value just when the tie-break needs it. The write set is known
from the instructions, so the ledger copies those records first. That is also the prefetch, and it removes logging from the
per-transaction path. Books and holds, whose written indexes are unknown in advance, log under their own mutex.

Tables are arrays of relaxed atomics instead of `UnsafeCell`, so a scheduler bug gives a wrong value and not undefined behavior.

## Threads

`benchmark guard` (`crates/differential/examples`) on 8 cores, reference workload.

1. **One pool for everything.** On real machines results came 80 ms late at 150,000 tx/s with 40% of the CPU idle: hashing
   queued behind the next block's signature batches.
2. **Own threads for each executor's verification and execution, flat FIFO batches, and speculative execution on the
   auditor** (33304c5). These were measured only together. On an idle VM without AVX-512, three alternating runs:
   8,000-transaction blocks went from 115,000-121,000 to 143,000-158,000 tx/s. Blocks of 1,000 every 20 ms had a median of
   10.9-15.4 ms before and 12.6-13.6 ms after, which is within the noise.
3. **Up to three blocks in the auditor's verification at once, and larger batches under a backlog** (6af7b61). The guess was
   that one preempted batch held up the stage. With two busy loops on the same cores, six runs each gave 84,000-105,000
   tx/s before and 86,000-112,000 after. The candidate was ahead in five of six pairs, but the gain is not established.

That was release 0.1.0. On a Zen 5 VM at load average 8 to 10, 20M accounts, three runs:

| Blocks | Latency p50 / p99, ms | CPU, us per transaction | Back to back, tx/s |
| --- | --- | --- | --- |
| 1,000 every 20 ms | 4.5-4.8 / 11-48 | 21-25 | 323,000-369,000 |
| 8,000 every 20 ms | 23-35 / 37-76 | 14-15 (12-13 back to back) | 522,000-565,000 |

With 100,000 wallets, one core runs 88,000-94,000 tx/s and eight run 625,000-718,000. The aims were 4 ms for 1,000, and 15 ms and
10 us for 8,000; all three are missed. Small blocks pay the fixed cost of each signature batch. Large ones wait for the auditor's
execution, 12 to 16 ms per block. A profile put that thread at 1.4 us per transaction, a third of it the account tree.

## Pipelining across blocks

**Problem.** On 40 machines at 250,000 tx/s, a result took 72 ms on a machine that was 30% idle. The executors joined after every
block, the primary verified one block at a time, and its batches queued behind the auditor's batches of later blocks.

**Design.** One thread queues both executors' batches of a block, so the pool runs them in block order. Each executor has a job queue, and a
third thread compares results in order. A mismatch waits for the later blocks, undoes them and queues them again, so the tie-break still sees both
executors at the disputed block. Finalization travels with the next block's jobs. Every other command waits until nothing runs, which keeps the
fork and recheck code single-threaded.

`benchmark --repeats 4 --blocks 80 --block-size 8000,800 guard --interval-ms 20,0` with `MIMALLOC_PURGE_DELAY=-1`, 20M accounts. The three builds ran at
once, on 8 cores each of a shared Zen 5 VM at load average 22. Ranges are over the last three repeats; the first maps its memory.

| Build | 8,000 every 20 ms: p50 / p99 ms | CPU us/tx | 8,000 back to back, tx/s | 800 every 20 ms: p50 ms | CPU us/tx | 800 back to back, tx/s |
| --- | --- | --- | --- | --- | --- | --- |
| 0.1.0 | 27-30 / 45-57 | 12.4-13.0 | 519,000-599,000 | 3.7-4.1 | 19.7-22.2 | 336,000-407,000 |
| Pipeline, no speculation, ids and receipts in 16 lanes (e5ec276) | 22-27 / 33-40 | 10.9-12.1 | 540,000-709,000 | 4.9-5.7 | 19.7-23.2 | 405,000-485,000 |
| All rows below, and the [auditor's changes](auditor.md) | 19-21 / 29-33 | 9.7-10.0 | 636,000-971,000 | 4.7-5.0 | 14.3-14.8 | 535,000-594,000 |

**Speculation was removed, and small blocks pay about 1 ms for it.** It decoded and hashed a block twice, and the guard runs beside the ACK round,
which takes an fsync and two network hops. At 400,000 tx/s the busiest threads are the auditor's and the primary's, each at 25 to 30% of a core.

The smaller changes, in ns per transaction. "Profile" figures are `perf` samples of the replaced code, not a timed difference: the VM's noise was larger than most of them.

| Change | Evidence | Kept |
| --- | --- | --- |
| BLAKE3 of ids and receipts in 16 lanes, grouped by block count. The `blake3` crate vectorizes only whole blocks | On the 40 machines, hashing one input at a time was 290 on the primary's threads, and the new code takes 70 (profile) | Yes |
| Workers find their entries from offsets that `Block::new` stores | The walk over the frames was 87, on one thread (profile) | Yes |
| Radix sort of each batch's write set, and prefetched payload bytes | With the row above, decoding fell from 257-324 to 220-272 (10th percentiles, run at once) | Yes |
| Prefetching entries that another core decoded | The miss was 40% of the block loop's 216 (profile) | Yes |
| Prefetching records for 16 entries at once, instead of one entry 8 ahead | Run step 245-280 before and 234-258 after, on two of three cores; no clear order on the third | Yes |
| Wallet leaves hashed from the delta | Reading the table again was part of 53 (profile) | Yes |
| Hashing the low Merkle levels in pieces of 128 to 512 leaves, to reuse TLB entries | Hashing stayed at about 1.8 times the run step | No |
| `codegen-units = 1` for the primary's crates | Signatures 1,272-1,471 before and 1,290-1,783 after; hashing 405-524 and 412-607 | No |
| Auditor batches of at most 1,600 to 3,200 | Blocks of 12,800: p50 27-30 ms before and 25-29 after. Blocks of 6,400: no gain, and CPU 8.5-9.8 us before and 9.5-9.9 after | No: the slowest machines lack CPU |
| Verification threads at the workers' priority | Not measured, because other jobs on the VM ran at that priority too | Yes |

What remains on the primary is about 1.2 us of signatures ([signature-verification.md](signature-verification.md)), 0.2 of decoding, 0.25 of
execution and 0.45 of hashing on an otherwise idle core, and about 1.5 times that when its hyperthread is busy.

### Scaling

`taskset -c CORES benchmark --repeats 4 --blocks 60 --block-size 8000 guard --interval-ms 0`, the four at once, load average 16 to 18. Last three repeats:

| Cores | tx/s | CPU us/tx |
| --- | --- | --- |
| 1 | 133,000-153,000 | 6.5-7.5 |
| 2 | 207,000-246,000 | 8.1-9.5 |
| 4 | 415,000-484,000 | 7.7-9.1 |
| 8 | 746,000-757,000 | 9.5-9.9 |

That is 5.0 to 5.6 times, and a second run gave 4.1 to 4.5: **the aim of 6 is missed.** In the first run 7.2 to 7.4 of the 8 cores were busy, so the loss is CPU time per
transaction and not waiting. The vCPUs are hyperthreads of a shared host, where the primary's verifier alone takes from 1.05 to 1.7 us depending on the moment, and decoded
entries cross caches. We did not separate the two causes.

In the real binary (`mesa cluster`, 20M accounts, `perf record -p` on a validator that no client used), the guard's threads were 86% of the CPU and page faults were not among
the 36 largest items outside the auditor. The one validator that took the 200,000 tx/s did not keep up on the overloaded VM, so that run gives no figure per transaction.

Not tried: hashing block N while N+1 runs, which needs a copy of the changed leaves; and answering a proof from the primary's queue, so that it
does not wait for the running blocks.

## Evidence

| Check | Result |
| --- | --- |
| Soak at f8ceb24: random histories with forks and restarts | 1,001,181,074 entries, 435M of them applied, no difference. Signatures were simulated except in one history of 1,024. Threading and thresholds changed afterwards; the programs did not |
| The same soak at 87f4035, after the speed work on both executors | 20,975,515 entries, 9.0M of them applied, no difference |
| libFuzzer, 35 minutes per target, with debug assertions and no sanitizer | 8.8M inputs to `entries` and 530,000 to `histories`: no difference, no panic |
| 4 validators at 80,000 tx/s, a race on all of them every 10M transactions, two runs of 630 s | 100,828,172 submitted and finalized, 10 vetoes, no violation. The longest gap between confirmations was 593 and 419 ms, so one run missed the 500 ms aim. The 32 cores (no AVX-512) were over 80% busy, with a median latency of 493 and 320 ms, and the gap is the run's longest, whatever its cause. At 5,000 tx/s it was 36 ms |
| 40 validators on one machine, 100 ms slots, 300 tx/s, one run per fault | Each of the eight persistent faults halted all 40 with no violation. A race and a transient stale read resumed within 109 and 127 ms. 13 false vetoes or wrong hashes stopped nothing, and one faulty validator halted alone. Without the gate, the checker reported a wrong finalized result |

`stall:500` on 40 validators once left a gap of 6.6 s, and only 2,534 of 3,643 confirmed transactions were seen finalized before
the timeout, with no violation. The load average was 128. Three repeats at a load average under 10 resumed in 588 to 595 ms
and finalized everything. Starvation is the likely cause, but that run's logs were not kept.

The two executors never disagreed, even on the first run of the generator. To check that the tests can fail, each injected
fault must be vetoed, and the shuttle test must find a dropped dependency. Shuttle's exhaustive search did not end in nine
minutes while the test's own bookkeeping used modeled mutexes; it now models only the dispatcher's counters.
