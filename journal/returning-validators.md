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
| No checks for missed blocks that a quorum has confirmed | The estimate is 14 s, but a validator would accept signatures that it never checked. It was [built later](#missed-blocks-that-are-confirmed) |
| Batches that span blocks | [Earlier figures](signature-verification.md) suggest at most 10 to 15% of the checks |
| More frequent snapshots | Each is read back and verified whole, which costs CPU time on every validator under load |

## Missed blocks that are confirmed

The samples of the [final check](final-check-five-sites.md), 2 s apart and without AVX-512, show where the time went. The rates are those of the three validators that we examined.

| Phase | Measured |
| --- | --- |
| Catch-up on missed blocks | 185,000 to 270,000 tx/s on about 5.3 cores. The load adds 100,000, so 30 s away took about 30 s |
| Replay of the validator's own log | 400,000 to 520,000 tx/s on 5.2 cores |
| From the start until the state is loaded | 1.3 to 2.1 s |
| A snapshot, from its block until it is published | 10 to 18 s, every 30 s |
| A state sync, started by the slow first second of a catch-up | 17 s for 880 MB, which gained about 700 blocks, or 4 s of replay |

| Option | Finding |
| --- | --- |
| **Omit the checks of a block that has a verified confirmation** | Built. [guard.md](../docs/guard.md#replaying-confirmed-blocks) has the argument |
| The same, only for a block with its own confirmation | A proposal carries one confirmation, so some blocks have only a descendant's. They now wait in the guard for up to five descendants. The share of such blocks in five sites is not measured |
| The same at any load | Not built. At the reference load every validator verifies every signature, and a catch-up there has four times the chain's rate |
| Install a peer's snapshot or diff | Not built. A snapshot is 10 s old when it is published, the peer's diff has another parent than ours, and the skipped history must be fetched afterwards |
| The same for gateways | Not built. They have no such target, and their checks are independent of the voters' |

A validator with 20M accounts and `MESA_DISABLE_AVX512=1` fetched 2.5M transactions from one idle peer, in blocks of about 1,000. It was then killed, and replayed that log.
Release builds alternated on 8 vCPUs of a shared Xeon at a load average of 40 to 90, so only the CPU times are reliable. The times exclude 1.2 to 2.4 s for loading the state.

| | CPU seconds before | After | Seconds before | After |
| --- | --- | --- | --- | --- |
| Catch-up | 52, 58, 57 | 24, 24, 27 | 12.6, 11.8, 9.8 | 6.8, 4.6, 11.7 |
| Replay of the log that the catch-up wrote | 49, 58, 55 | 22, 24, 25 | 7.7, 21.1, 13.2 | 7.3, 6.3, 9.4 |

- **Wrong guess:** every logged block was replayed without checks. A catch-up logs a confirmation over 100 blocks after its block, so the replay read it too late. The core's verified confirmations now count too, which is the second row's gain.
- **Retired keys.** The first version accepted a confirmation of any set. A trusted block id does not fix the block's result, so those keys could have applied a forged transaction. Only the latest set counts now.
- **Generated configurations** pin `min_divided_signatures = 2000`. With it, 100,000 tx/s is below the threshold, and the catch-up took 69 to 77 CPU seconds.
- A snapshot of over 200 MB is now downloaded only after 5 s of replay have been measured. Its gain is not measured.

Of the remaining 9.6 us per transaction, the auditor takes 3.3, the primary 2.1, decoding 1.0, consensus 0.7 and the history 0.7. Most of the executors' time is hashing, which every block's result needs.

At the real machines' rate for logged blocks, 30 s of missed blocks should take 7 to 10 s. A restart adds the load and a log of up to 48 s, so 12 to 28 s in all: **it still misses 15 s unless its snapshot is recent.**

## A power loss of all validators

The gap of 9.9 s was about 1.5 s until the restart, 1.5 s for the load and 7 s for the replay. A quorum waits for the validator with the 27th youngest snapshot, which is about 35 s old.
A gap of 5 s allows about 1M transactions in that log, so a faster replay cannot reach it: 3.5M transactions take over 4 s even on all 8 cores.

`snapshot_min_interval_s = 10` would shorten the log if a diff is published within about 4 s. Neither that nor its cost in latency is measured, so the default stays.
Each snapshot reads the whole state twice. The alternative is to log each block's changed records, and to apply them to the snapshot before both executors verify its hash. That needs a new format, and a history that is durable up to the same block.

## The other validators

In one simulation of five sites, nine validators returned after 10 s. The others' p99 per half second rose from 112 to 122 ms while blocks were served, and no window was missed.
So the simulator does not reproduce the real 140 to 223 ms, and does not support the guess that returning validators lead too soon. Its catch-up took under 2 s, however. The cause is still unknown.
