# Dividing the signature checks

## Problem

On 40 machines of 8 vCPUs the top rate was bound by CPU, and signatures were its largest part: every validator verified every signature with two libraries.
The promise that matters is about confirmations, not validators: none may form unless both libraries accepted each signature on honest validators.
[docs/guard.md](../docs/guard.md#dividing-the-signature-checks) has the rule and its proof.

## Options

Only the chosen one was built.

| Option | Saves | Outcome |
| --- | --- | --- |
| **Each library on a quorum of stake** | 32.5% with 40 equal stakes | **Chosen.** No new message, rule or wait |
| Each library on half, with a third of the voters required from each half | 50% | Changes the confirmation rule, the vote and the proofs |
| 14 verifiers per library, all of which must vote | 65% | Every block waits for the slowest of the 14 |
| Sampling, or checking after the confirmation | Any share | Gives up the promise |

- **By key, not by position.** Equal keys then still merge within a batch, and each key cache serves two thirds of the keys.
- **Sequences of whole validators.** Arcs on a circle of stake would touch 27.7 of 40 validators on average instead of 27.
  The two sequences run in opposite directions, so no validator skips a signature, and none votes for an invalid one while both libraries are right.
- **A rejection repeats both complete checks.** Passing on only the rejected signature would be cheaper, but each library stops at its first invalid signature, so the exchange
  could take several rounds. A faulty leader can thus make a block cost 1.7 complete checks.
- **Both stages end before either executor starts.** Otherwise a rejection would need a rollback that is no veto, and that could hide a real mismatch.
  The auditor's stage ends last, so the primary's execution starts up to 1.5 ms later in blocks of 8,000. The auditor's takes as long, and does not wait.
- **The vetoed block is not divided after a restart.** A validator that halted in a re-run would otherwise skip the signature again, and resume on the same faulty build.

## Measurements

`RAYON_NUM_THREADS=8 cargo run --release -p mesa-differential --example benchmark -- --wallets 300000 --accounts 2000000 --block-size 8000 --blocks 40 guard --interval-ms 30 --validators 1,40`
on a shared Zen 5 VM at load average 40 to 70. The variants alternate. Cells are the guard's CPU in us per transaction in three runs, of which the first maps its memory.

| | Complete | Divided among 40 |
| --- | --- | --- |
| AVX-512 | 9.30, 7.33, 7.36 | 6.90, 6.01, 5.96 |
| AVX2 | 21.9, 17.0, 17.5 | 13.6, 13.7, 12.3 |

## Threads per stage

On 40 machines at 300,000 tx/s a block took 34 ms from arrival to result with 2.8 cores idle. One cause was visible in the code: as soon as two blocks overlapped, the auditor's
stage got two threads instead of four, which made the next overlap likelier. It now gets two only when more blocks wait than there are verification threads.
The gain is not established: four policies (the old one, and 4 + 4, 4 + 8 and 8 + 8 threads for the primary and the auditor) ran alternately on 8 shared cores at load average 70 to 90,
where one policy's median varied from 9 to 47 ms. Their CPU for blocks of 4,800 was 6.2 to 6.7, 6.1 to 7.3, 6.4 to 6.8 and 6.1 to 7.6 us per transaction.

## The threshold

The division started at 125,000 tx/s, so the target load of 100,000 paid for both complete checks. It now starts at 62,500 signatures a second; the reference load has about 52,000. Counting signatures also covers a burst of settlements with 17 signers each.

These are three runs each of `benchmark --wallets 300000 --accounts 2000000 --block-size N guard --interval-ms I --validators 1,40 --batch-size 20`, at 100,000 tx/s with AVX2, on eight cores of a dedicated AMD EPYC VM. Times run from a block's submission to its result.

| Block | Checks | CPU in us per transaction | p50 in ms | p99 in ms |
| --- | --- | --- | --- | --- |
| 1,000 per 10 ms | Complete, on arrival | 25.7, 22.9, 24.8 | 8.0, 8.0, 8.3 | 101, 25, 19 |
| | Divided, one thread per verifier | 16.4, 18.0, 16.2 | 8.1, 8.8, 8.1 | 11, 11, 11 |
| | Divided, a thread per 1,024 signatures | 17.1, 17.4, 18.4 | 7.0, 7.9, 8.5 | 11, 10, 12 |
| 3,000 per 30 ms | Complete, on arrival | 21.0, 22.5, 22.7 | 8.3, 9.8, 9.5 | 17, 17, 17 |
| | Divided, one thread per verifier | 13.5, 14.0, 14.9 | 17.7, 19.0, 19.6 | 26, 22, 22 |
| | Divided, a thread per 1,024 signatures | 16.8, 16.9, 16.6 | 12.5, 12.8, 12.7 | 24, 16, 15 |

The division saves a third of the guard's CPU time, or 0.8 cores. It delays a long block, as after a leader handover, so AVX2 gets a thread per 1,536 signatures. That value was not measured; it keeps a block of 1,000 on one thread.
From the threshold on, nothing is verified on arrival, so a [forging origin](../docs/lanes.md#limits) now ends blocks at lower rates too.

In a profile of one validator without AVX-512, the largest item besides the two verifiers was BLAKE3, with about 5% of all samples. Nothing else reached 2%, so nothing else was changed.
