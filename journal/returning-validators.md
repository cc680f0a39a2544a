# Returning validators

## Problem

On [40 machines without AVX-512](five-sites-on-real-machines.md#set-4-without-avx-512), validators that had missed 30 s at 100,000 tx/s took up to 38 s to be ready, against a target of 15.
A restart of all validators stopped confirmations for 13 s, against 5.

## Where the time goes

One validator with 20M accounts replayed a log of 2.5M transactions: release build, `MESA_DISABLE_AVX512=1`, 8 vCPUs of a shared Xeon at a load average of 25 to 50.
Loading the state took 1.5 to 1.9 s. The replay took about 30 us of CPU per transaction:

| Part | us |
| --- | --- |
| Both signature checks | 21 |
| The auditor, mostly hashing | 3.7 |
| The primary executor, on one thread | 2.1 |
| Consensus, the committer, the store, the history and the mempool | 1.3 |
| Decoding, the comparison and background checks | 2 |

**Wrong guesses:** the snapshot's load and the history writes hardly matter.

## Changes

Builds alternated on the same data directory. Times are from the start of the process until `ready`.

| Change | Seconds without | With | CPU seconds without | With |
| --- | --- | --- | --- | --- |
| No signature checks for a logged result | 15.3, 16.3, 12.1 | 7.2, 7.1, 6.0 | 82, 86, 77 | 28, 27, 25 |
| Then the primary hashes such a block's tables in parallel | 7.4, 7.5, 6.9 | 6.9, 6.7, 6.1 | 30, 29, 28 | 30, 29, 28 |

- **Logged results.** A validator logs a confirmation only after its own guard has computed that result, so it has made its checks of that block. The replay treats the signatures as valid, and both executors run as usual.
  If they agree on another result, the block had an invalid signature: it is undone with its descendants, and verified. A halted validator verifies as before, because a verifier may be the cause.
  A flag in the log for blocks with an invalid signature would avoid the undo, but changes the format.
- **Division during the whole backlog.** A backlog was divided only while four blocks awaited their checks, which held for 1,620 to 1,710 of about 3,800 blocks. It now stays divided until the guard's command queue is empty. Its gain is not measured, because one validator's assignment is every signature.
  The first version ended it below four blocks in the pipeline. Verification on arrival resumes below eight, and divided checks ignore its caches, so both would have run.

With the first change, `experiments/returning_validator.py --restart-all --outage-s 0 --freeze-at-s 15 --rate 30000` left a gap of 4.6 s: one run, four validators on 10 vCPUs, 469,000 replayed transactions, and a warm page cache.

## Roofline

A logged transaction now replays in about 1.9 us of elapsed time. A snapshot is up to 37 s old, so at 50,000 tx/s a restart of all validators should take 2 to 5.5 s, plus the reads of a cold disk.

A missed transaction must still be verified, which takes about 23 us of CPU when divided among 40. The load adds 2.3 cores of that, so 5.7 cores remain for the backlog.
After 30 s at 100,000 tx/s, that is 69 CPU seconds, and 18 more for a log of 2M transactions. With the load of the state, the floor is **about 18 s** on these vCPUs, and was 23 to 33. The target of 15 s is therefore out of their reach without AVX-512.

| Option | Why not |
| --- | --- |
| No checks for missed blocks that a quorum has confirmed | The estimate is 14 s, but a validator would accept signatures that it never checked |
| Batches that span blocks | [Earlier figures](signature-verification.md) suggest at most 10 to 15% of the checks |
| More frequent snapshots | Each is read back and verified whole, which costs CPU time on every validator under load |

## The other validators

In one simulation of five sites, nine validators returned after 10 s. The others' p99 per half second rose from 112 to 122 ms while blocks were served, and no window was missed.
So the simulator does not reproduce the real 140 to 223 ms, and does not support the guess that returning validators lead too soon. Its catch-up took under 2 s, however. The cause is still unknown.
