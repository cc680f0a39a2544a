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

Where it stands, on a Zen 5 VM at load average 8 to 10, 20M accounts, three runs:

| Blocks | Latency p50 / p99, ms | CPU, us per transaction | Back to back, tx/s |
| --- | --- | --- | --- |
| 1,000 every 20 ms | 4.5-4.8 / 11-48 | 21-25 | 323,000-369,000 |
| 8,000 every 20 ms | 23-35 / 37-76 | 14-15 (12-13 back to back) | 522,000-565,000 |

With 100,000 wallets, one core runs 88,000-94,000 tx/s and eight run 625,000-718,000. The aims were 4 ms for 1,000, and 15 ms and
10 us for 8,000; all three are missed. Small blocks pay the fixed cost of each signature batch. Large ones wait for the auditor's
execution, 12 to 16 ms per block. A profile put that thread at 1.4 us per transaction, a third of it the account tree.

Not tried: hashing block N while N+1 runs, which needs a copy of the changed leaves; splitting the auditor's account tree
by subtree, which its invariant checks would then bound; and multi-lane hashing of receipts and ids, about 0.45 us per
transaction in each executor.

## Evidence

| Check | Result |
| --- | --- |
| Soak at f8ceb24: random histories with forks and restarts | 1,001,181,074 entries, 435M of them applied, no difference. Signatures were simulated except in one history of 1,024. Threading and thresholds changed afterwards; the programs did not |
| libFuzzer, 35 minutes per target, with debug assertions and no sanitizer | 8.8M inputs to `entries` and 530,000 to `histories`: no difference, no panic |
| 4 validators at 80,000 tx/s, a race on all of them every 10M transactions, two runs of 630 s | 100,828,172 submitted and finalized, 10 vetoes, no violation. The longest gap between confirmations was 593 and 419 ms, so one run missed the 500 ms aim. The 32 cores (no AVX-512) were over 80% busy, with a median latency of 493 and 320 ms, and the gap is the run's longest, whatever its cause. At 5,000 tx/s it was 36 ms |
| 40 validators on one machine, 100 ms slots, 300 tx/s, one run per fault | Each of the eight persistent faults halted all 40 with no violation. A race and a transient stale read resumed within 109 and 127 ms. 13 false vetoes or wrong hashes stopped nothing, and one faulty validator halted alone. Without the gate, the checker reported a wrong finalized result |

`stall:500` on 40 validators once left a gap of 6.6 s, and only 2,534 of 3,643 confirmed transactions were seen finalized before
the timeout, with no violation. The load average was 128. Three repeats at a load average under 10 resumed in 588 to 595 ms
and finalized everything. Starvation is the likely cause, but that run's logs were not kept.

The two executors never disagreed, even on the first run of the generator. To check that the tests can fail, each injected
fault must be vetoed, and the shuttle test must find a dropped dependency. Shuttle's exhaustive search did not end in nine
minutes while the test's own bookkeeping used modeled mutexes; it now models only the dispatcher's counters.
