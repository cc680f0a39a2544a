# Where the time goes

**This is not the full size.** The main job is 50,000 tx/s over 20M accounts on 40 validators of 8 cores. The largest machine available was one of 32 AMD EPYC vCPUs and 128 GiB, which holds the full load and state for at most ten validators. Column A gives each validator about a deployment's cores. B and C push the machine to its limit. [Five sites on real machines](five-sites-on-real-machines.md) has 40 machines, without times per validator.

## Method

[`deploy/benchmark`](../deploy/benchmark) has since replaced the two tools of this entry, which commit d772463a has. A build with `block-times.patch` logs when each validator finishes each stage of each block. `time_table.py` merges those logs with the benchmark's traces and the kernel's counters:

```sh
git apply experiments/block-times.patch && cargo build --release
experiments/time_table.py target/release/mesa --local 5 --sites docs/sites.json --rate 50000 --seconds 30 --wallets 3000000 --accounts 20000000
```

Commits 6e39aa8a and 5375cf57 ran alternately, three times each, with signatures, fsync and the auditor on. The five sites have emulated round trips of 12 to 38 ms. The CPU of A and C had no AVX-512, and that of B no AVX-512 IFMA. Every transaction of every run was confirmed, without a violation.

**The limit** counts only distance: client to validator, to the leader, the block to everyone, a quorum of ACKs, a quorum of votes, and back to the client, averaged over leaders and origins. It allows no time for computing, the disk or a slot, so no design with two rounds and rotating leaders reaches it.

## The table

Times are in ms, from the run of 6e39aa8a with the median mean latency. A block's times start when its first validator has it. "Half / 90% / last" is over the validators, for the median block. With five validators, 90% is the last one.

| | A: 5 validators, 50,000 tx/s, 20M accounts | B: 10 validators, the same load | C: 40 validators, 5,000 tx/s, the default state |
| --- | --- | --- | --- |
| **A transaction's limit** | 43.9 | 43.9 | 43.9 |
| Its p50 / p99 at the client | 57 / 73 | 134 / 305 | 316 / 570 |
| The p50 over the limit | 1.3 | 3.1 | 7.2 |
| The p99 of all three runs | 72.5, 73.2, 72.2 | 335, 305, 226 | 570, 569, 524 |
| The same of 5375cf57 | 72.8, 73.2, 72.7 | 403, 272, 255 | 605, 613, 659 |
| The finalized p99 | 433 | 877 | 1,571 |
| A mean transaction: admission and lane + ordering + ACKs + votes + execution and publication | 1.9 + 22.0 + 15.4 + 13.5 + 0.3 | 2.3 + 23.8 + 15.5 + 101.3 + 2.1 | 1.4 + 112.8 + 65.4 + 82.9 + 3.9 |
| The slowest 1% | 2.2 + 36.5 + 10.9 + 16.4 + 0.3 | 2.7 + 24.5 + 15.6 + 234.0 + 4.1 | Not recorded |
| **A block's limit**, for half of the validators | 32.5 | 32.5 | 32.5 |
| Has the block: half / 90% / last | 10.1 / 14.9 / 14.9 | 10.3 / 15.1 / 16.0 | Not recorded |
| Has acked | 11.1 / 15.9 / 15.9 | 11.5 / 16.3 / 17.6 | Not recorded |
| Has executed twice | 15.2 / 20.1 / 20.1 | 76 / 137 / 176 | Not recorded |
| Has voted | 24.3 / 27.0 / 27.0 | 75 / 137 / 176 | Not recorded |
| Has confirmed | 36.9 / 40.2 / 40.2 | 111 / 138 / 176 | 192 / 218 / 277 |
| The same for the slowest 1% of the blocks | 40.5 / 44.9 / 44.9 | 276 / 434 / 636 | 349 / 411 / 536 |
| The long tail, from 90% to the last | 0 | 38 | 59 |
| **Until 90% have confirmed**, the median validator waits for the block | 25% | 7% | Not recorded |
| It checks signatures and executes, or waits for a core to do so | 13% | 47% | Not recorded |
| Meanwhile, its fsync takes | 2% | 1% | Not recorded |
| It waits for the certificate | 23% | 0% | Not recorded |
| It waits for the others' votes | 31% | 25% | Not recorded |
| It is done | 8% | 20% | Not recorded |
| A validator's cores in user mode / in the kernel | 2.12 / 0.40 | 1.97 / 0.30 | 0.44 / 0.15 |
| Of those, its thread that sends to and receives from peers | 0.14 | 0.18 | Not recorded |
| Its threads that wait for a core, on average | 1.6 | 7.3 | 2.8 |
| The machine's idle cores | 17.1 | 6.2 | 6.0 |
| The p99 error of the emulated delays | 3.0 | 4.6 | 128, so C shows only starvation |
| **Why the last were last** | Distance: Milan is last in 76% of the blocks, and Dublin in 22% | They waited for a core. Each validator is last in 2 to 21% of the blocks, and the ranking differs in every run | Not recorded; presumably as in B |

The shares are differences of the medians above, over the time until 90% have confirmed. A validator that is behind can skip a vote, so the votes' row of B omits 2% of them.

Four validators in one site, with 20M accounts and three times the load, 150,000 tx/s, had a p50 / p99 of 29 / 41 ms in both commits, at 31 to 33 µs of CPU per transaction.

## What stands in the way

- **With enough cores, the validators mostly wait for each other**, and the latency is within 1.3 times the limit. Of the mean's 9 ms above it, the wait for the next slot of 10 ms should be about half. Execution ends 9 ms before the certificate arrives, so faster execution gains nothing. Only fewer rounds or nearer leaders would. The slowest 1% lose 14 ms more before they are in a block, and the tracer blames a late block for 69% of them.
- **At three cores per validator, they are busy, and there is a cliff.** Twice the validators raise the time from a block's arrival to its result from 5 to 65 ms, while ACKs are unaffected. The pool of workers and the `guard-verify` threads take 1.0 of a validator's 2.3 cores.
- **Six cores stay idle in B and C while 70 to 110 threads wait for one.** We have not found out why. Each validator sizes its pools for all 32 cores, and all receive a block within 16 ms, so this may be peculiar to one shared machine. It is the first thing to examine before B is taken as a validator's limit.

No speed work followed from this table yet.
