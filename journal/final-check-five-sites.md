# The final check in five sites

There were two runs. [The second](#the-second-run) has the current figures, and the other sections describe the first.

## Question

Do the promises and the latency targets hold for 30 minutes at 100,000 tx/s on 40 machines in five sites, while sites are lost, validators lie or restart, the lock scheduler races and the power fails?
Earlier runs on real machines lasted at most 60 s, pruned nothing, lost a site only by `SIGSTOP`, and ran no block with the lock scheduler. One machine has neither the cores for this load nor a way to drop unsynced writes.

A rehearsal with seven validators comes first. It asks whether the history fits on a disk of 8 GiB, and whether the store and the checks keep up with 100,000 tx/s.

## Result

**Nothing wrong was confirmed, and nothing confirmed was lost. Most latency targets were missed.** All 183,006,037 transactions were confirmed, and each outcome equals a serial replay. After the power loss, 432,018 took over 10 s.

Times are in ms, and p99 is the worse of payments and market operations. The data files have [each minute](final-check-five-sites-minutes.csv) and [each second of the site losses](final-check-five-sites-seconds.csv), also by site. They count a latency above 10 s as 10 s.

| Seconds | Condition | p99 | Target | p99 by site | Finalized p99 | Longest gap |
| --- | --- | --- | --- | --- | --- | --- |
| 0-60 | No fault | 139 | 100 | 117-160 | 573 | 78 |
| 70-122 | No fault | 118 | 100 | 112-122 | 541 | 56 |
| 123-183 | Frankfurt and one more validator are silently cut off | 154 | 150 | 144-162 | 627 | 106 |
| 183-281 | They return | 173 | 150 | 152-193 | 643 | 209 |
| 282-312 | Dublin is cut off, while one more is down and two lag | 164 | 150 | 153-175 | 631 | 101 |
| 312-360 | It returns | 153 | 150 | 139-162 | 618 | 270 |
| 420-480 | 12 censor, and one is down | 187 | 150 | 182-196 | 578 | 171 |
| 490-510 | 12 equivocate, and a 13th for 4 s | 221 | | 212-240 | 729 | 220 |
| 520-540 | 13 have `wrong-hash` | 3,719 | | 2,507-4,227 | 4,456 | 1,165 |
| 550-570 | 13 lie in seven ways, four of them with false vetoes | 2,998 | | 2,441-3,506 | 3,572 | 1,147 |
| 580-600 | One lane equivocates, and one withholds | 248 | | 245-254 | 848 | 232 |
| 600-1015 | Rolling restart of all 40, with two bursts | 178 | 150 | 125-2,146 | 610 | 222 |
| 1040-1510 | Forced lock scheduler, four of the races and a burst | 117 | 100 | 109-123 | 532 | 140 |
| 1511-1560 | 13 censor, with the lock scheduler and a race | 169 | 150 | 163-172 | 541 | 199 |
| 1587 | Power loss of all 40, restarted after 1 s | | | | | 9,901 |
| 1620-1680 | No injected fault | 125 | 100 | 104-148 | 537 | 91 |

A gap is the longest time in which one site's clients got no confirmation. We added the second censor interval during the run, because a censor was down in the first.

- **Site losses.** The second in which the partition began had a p99 of 251 for Frankfurt and 315 for Dublin. Two seconds later both had 146, but later seconds exceeded 150 again.
- **Bursts.** The six of 150,000 tx/s had a p99 of 150, 354, 134, 274, 136 and 222. The third and fourth fell in the rolling restart, and the last had 13 censors.
- **Vetoes.** The race was injected into every validator six times, 10M transactions apart, and parallel mode was re-enabled after each. The slowest transaction around each veto took 272, 217, 245, 207, 264 and 220 ms, against a limit of 1 s. The gaps were at most 140 ms. The lock scheduler ran 93% of that interval's blocks, and none in the default mode.
- **Returning validators** missed their 15 s. They were ready after 50 to 99 s (Frankfurt, 60 s away), 16 to 40 s (Dublin, 30 s away), and 7 to 72 s with a median of 18 (restarts). After the power loss, 38 were ready in 10 to 20 s, one took 174 s, and one's record is lost.

### Findings

1. **A full disk ends in a restart loop.** Two of the four validators with 8 GiB in all exited with ENOSPC. One did so 13 times after its state sync: its older snapshot kept the history from before the outage, and the snapshot that would permit pruning did not fit. We moved their history to another disk, at 499 and 710 s.
2. **A validator that refuses transactions can hold its site's clients for seconds.** Each latency above 1 s during the rolling restart, at most 7.3 s, was in the site of a validator that was then `overloaded` for lack of disk space. The benchmark's forwarder has `hedges_refusals` off; we did not prove that this is the cause.
3. **With 13 wrong voters, the slowest honest machine sets the latency.** A quorum then needs all 27, so this is the likely cause of those seconds. We did not separate the seven lies of the next interval.
4. **A gateway did not serve old statuses in time.** The long promise recording failed `recovery` and `history_repair`, because 4,877 of its 18,378 statuses were not served within the audit's 100 s. Most were in the store. We did not establish whether slow lookups or errors caused it.
5. **The store's writer has no slack at this rate.** It was up to about 15,000 blocks behind.

One validator's machine was lost at 1,786 s, and the writer's after the load. Neither was planned.

## Setup

Commit `9db51543`, built with `fault-injection`, ran once on 55 virtual machines with AMD EPYC processors **without AVX-512**, and the round trips of [`sites.json`](../docs/sites.json); inside a site it was about 3 ms.
Their traffic passes through tunnels that use their own cores. The hosts were shared: in the first two minutes the median validator lost 2 to 3% of its CPU time to steal, and the worst two 45 to 58%.

| Machines | Cores | Job |
| --- | --- | --- |
| 40 | 8 | Validators with 3M wallets and 20M accounts, `rpc.access=public` and `history_retention_blocks=6000`. Two prune only what they have read back from the store, and the others have `prunes_without_archive` |
| 5 | 8 | One shard of the load per site. A site's load machine stays connected when its validators are cut off, and fails over |
| 2 + 1 | 8 | Two serial replays of the chain, and `mesa audit --follow` |
| 2 | 8 | A gateway that writes the history store, and one that serves it |
| 3 | 2 to 4 | SeaweedFS 4.18, without replication |
| 2 | 2 to 4 | `mesa check-promises` |

```sh
mesa bench-check --rpc $ALL --genesis-snapshot genesis.snapshot --follow-until $((START + 1811)) --outcomes outcomes
mesa bench --rpc $ALL --wallets 3000000 --accounts 20000000 --workload peaks --rate 100000 --seconds 1800 --seed 41 \
  --shard $SITE/5 --start-at $START --read-rate 1 --check skip --history history.jsonl --output json
mesa bench-check --outcomes outcomes --history history.jsonl
mesa check-promises --rpc $ALL --seconds 24 --wallets 8 --read-interval-ms 10 --max-unreachable 13 --history N.jsonl.gz    # repeatedly
```

Three things differ from a deployment:

- The retention of 60 s makes nearly every snapshot a full one, 880 MB every 30 s. By default one in nine is.
- The power loss drops unsynced writes only on a volume of 8 GiB. That held every validator's block log. It also held the snapshots but not the history on 20, the history but not the snapshots on 16, and both on four.
- The rolling restart stopped a validator every 10 s while at most three others were down. The manual says to wait for each one.

## The promises and their checks

The numbers are those of [promises.md](../docs/promises.md) at that commit.

| Promise | Evidence | Verdict |
| --- | --- | --- |
| A confirmed transaction is saved (1) | The slot, index and code of all 183M outcomes, against the replayed chain | Held |
| Finalized blocks never revert or differ (2) | Blocks from all validators form one chain of 202,133. The 39 remaining ones have its result | Held |
| Results equal serial execution, and nothing wrong is finalized (3, 23, 25) | Two replays compared every result hash and receipt, and 4,282,416 balances. `mesa audit` also verified 183,753 confirmations | Held |
| Nonce order, at most once (4) | Every entry of the replay | Held |
| Finalized reads are fresh (13) | About 339,000 answered reads of the benchmark, and the recordings | Held |
| Authority, matching, block times, statuses, streams, other reads and proofs (5-12, 14-18) | 69 recordings that cover 85% of the run, with 110,398 transactions and 12.8M observations. One on the gateway covers all of it | Held |
| The network resumes, and validators catch up and repair (19-21) | It resumed by itself after every fault. 68 recordings passed, each tolerating 13 absent validators. The last tolerated none, and failed for the lost machine alone | Held, except for findings 1 and 4 |
| No proof names a correct validator (27) | The validators' findings named only the 13 liars as `equivocating` or `dissenting` | Held until 1,100 s; later ones were not examined |
| 22, 24, 26, 28 and 29 | No validator reported a wrong served answer or used over 5 GiB | Not checked by clients |

The replay uses the validators' own auditor code, so it cannot find a bug that both executors share. The promise checker has its own model, for its own wallets.

Each comparison was also shown to fail:

- Each load machine changed a code, an entry index and a slot in a copy of its first 999 records, and got those three violations.
- In a local run with `remove-gate` and `scheduler-race`, the replay reported `wrong_finalized_result`, `wrong_receipt` and `disagreement`.
- A local promise history with one balance raised by 1 failed `snapshot_reads`.

## Checking 180M transactions

| Option | Finding |
| --- | --- |
| `mesa bench --check live` | Not run. Each load machine would verify every signature beside its measurement. Its download waits 20 s for each silent validator, and the validators keep only 60 s |
| One `mesa bench-check` afterwards | The validators have pruned by then, and the histories are about 40 GB of JSON |
| **`bench-check --follow-until --outcomes`**, built for this run | The download runs ahead of the replay, and reconnects after 5 s. The replay writes 16 bytes per transaction, which each load machine copies during the run and compares with its own history |
| `mesa audit --follow` | It follows one node, so it used the gateway. It knows nothing of what clients were told |
| `mesa check-promises` | Its cost does not depend on the other load, but it needs its whole history on the validators. So it ran as many recordings of 24 s, and as one long recording on the gateway |

All three checks kept up. A replay took 1.5 cores and 6 GiB, and ended 30 s after the load. The audit took 3.9 cores and 3 GiB. The largest shard, of 41M transactions, took 93 s to sign, 16 GiB, and about 25 s to compare.

## The rehearsal

Seven validators with AVX-512 in one site carried 100,000 tx/s for 270 s. A power loss of all seven left a gap of 9.0 s, and the check of 27.5M outcomes found no violation. It corrected three wrong guesses:

- We expected a validator to need 5.5 GB. One peaked at 7.5, and pruned nothing for 60 s, so most validators of the real run got a second disk.
- A gateway that listens beyond loopback is private, so the audit was refused.
- SeaweedFS stored everything on its first machine while the volume servers had the same port numbers.

An earlier local run showed that the replay stopped at its end time even during an outage, and then lacked the last confirmed blocks. It now waits for a block that is dated after that time.

## The second run

### Question

Do the promises still hold under the same load and faults after the fixes that the first run caused, and do those fixes work at this scale?
They concern a full disk, a validator that refuses transactions, wrong voters, censors, the catch-up's signature checks, rule A6, the store's writer and a gateway's old statuses. Each was measured on one machine or for at most 60 s. One machine can neither carry this load on 40 validators nor drop unsynced writes.

### Result

**Nothing wrong was confirmed, and nothing confirmed was lost. The gateway's two availability checks failed again.** All 183,006,037 transactions were confirmed, and each outcome equals a serial replay. After the power loss, 105,029 took over 10 s.

These machines had AVX-512 and those of the first run did not, so the difference in latency is not due to the fixes alone. The data files have [each minute](final-check-five-sites-2-minutes.csv), [each second of the site losses and the power loss](final-check-five-sites-2-seconds.csv), and [each returning validator](final-check-five-sites-2-returns.csv).

| Seconds | Condition | p99 | Target | p99 by site | Finalized p99 | Longest gap |
| --- | --- | --- | --- | --- | --- | --- |
| 0-60 | No fault | 113 | 100 | 97-124 | 502 | 63 |
| 70-119 | No fault | 100 | 100 | 91-107 | 485 | 37 |
| 119-149 | Frankfurt and one more validator are silently cut off | 133 | 150 | 121-139 | 618 | 224 |
| 149-210 | They return | 117 | 150 | 104-126 | 532 | 69 |
| 210-269 | No fault | 100 | 100 | 95-105 | 485 | 61 |
| 269-299 | Dublin is cut off | 117 | 150 | 100-126 | 514 | 55 |
| 299-360 | It returns | 107 | 150 | 92-113 | 487 | 68 |
| 400-460 | 13 censor | 117 | 150 | 112-122 | 516 | 181 |
| 480-500 | 13 equivocate | 161 | | 152-171 | 709 | 197 |
| 520-550 | 13 have `wrong-hash` | 313 | | 309-322 | 799 | 140 |
| 570-590 | 13 lie in seven ways, four of them with false vetoes | 183 | | 176-190 | 680 | 155 |
| 605-625 | One lane equivocates, and one withholds | 175 | | 150-283 | 795 | 81 |
| 625-1040 | Rolling restart of all 40, with two bursts | 105 | 150 | 96-116 | 504 | 142 |
| 1040-1590 | Forced lock scheduler, six races and two bursts | 103 | 100 | 91-116 | 485 | 141 |
| 1594 | Power loss of all 40, restarted after 3 s | | | | | 9,471 |
| 1630-1700 | No injected fault, and two validators still catch up until 1,642 s | 134 | 100 | 93-166 | 514 | 175 |
| 1700-1725 | One validator has 250 MiB free, and refuses transactions | 111 | 150 | 100-117 | 537 | 150 |
| 1725-1745 | Its disk is full | 106 | 150 | 98-112 | 514 | 63 |
| 1745-1800 | It returns | 102 | 150 | 86-109 | 479 | 79 |

- **Site losses.** The second in which the partition began had a p99 of 289 for Frankfurt and 180 for Dublin. Every later second of Frankfurt's absence had at most 136.
- **Censors.** Their first three seconds had 244, 164 and 144.
- **Bursts.** The six of 150,000 tx/s had a p99 of 105, 111, 122, 105, 96 and 103.
- **Vetoes.** Every validator vetoed each of the six races, and parallel mode was re-enabled after each. The slowest transaction around them took 203, 176, 162, 186, 165 and 199 ms. The lock scheduler ran 94% of that interval's blocks.
- **The power loss** missed its gap of 5 s. The sites' gaps were 6.1 to 9.5 s. The processes started about 3 s after the loss began, and a quorum was ready 7 s later. Latency was normal again 18 s after the loss.

| Returning validators | Seconds until ready | Median | Over the target of 15 s |
| --- | --- | --- | --- |
| Frankfurt and one more, after 30 s | 7.8 to 13.1 | 9.8 | 0 of 9 |
| Dublin, after 30 s | 10.8 to 31.8 | 17.2 | 5 of 8 |
| Rolling restart | 3.4 to 19.2 | 8.5 | 3 of 40 |
| Power loss | 6.6 to 44.2 | 7.1 | 5 of 40 |
| A disk that was full for 20 s | 14.6 | | 0 of 1 |

### Findings

1. **A gateway still did not serve all old statuses in time.** The long recording failed `recovery` and `history_repair`, because 28,659 of its 61,160 statuses were not served within the audit's 100 s. The audit sends one batch of 500 at a time. It got 65 batches, against 27 in the first run, so a batch takes 1.5 s instead of 3.7. This recording signed 3.3 times as many transactions, because the first run's request rate was not recorded and we guessed it. At this rate the first run's 18,378 would take 57 s, which we did not test. Its 28 other checks passed, and no read got `history_unavailable`.
2. **Validators report damage that probably does not exist.** 35 of them logged `the log is damaged and continues in a new segment`, 85 times in all, and there were 29 lines of `a history index is damaged`, each for a missing file. The gateway logged the second too. Only one disk was ever full. Every line of a validator came within 135 s of a start, or 600 to 750 s after one. A missing file counts as damage, so we suspect that the scrub reads files which pruning has just deleted. We did not prove that. No validator became `repairing`.
3. **With 13 wrong voters the p99 still triples**, but it no longer grows: no second exceeded 354.
4. **A full disk no longer ends a validator.** It refused transactions, failed a write of its log, restarted in the same process, and waited for space. No transaction took over 240 ms meanwhile. All four validators with 8 GiB in all were also `overloaded` for 1 to 3 s at other times. No validator's process exited unplanned.
5. **The store's writer keeps up.** It was at most 2,917 blocks behind, with volumes of 1,500 blocks, and no operation failed.
6. **Ten validators became `catching_up` without a fault of their own.** That lasted up to 3 s, except for one that stayed so from the last burst until the power loss, 33 s later. We did not establish the cause.

### Setup

Commit `17ee5313`, built with `fault-injection`, ran once on 56 virtual machines with AMD EPYC processors with AVX-512 IFMA, for about 240 core-hours. Over the run the validators lost 4 to 37% of their CPU time to steal, and the median one 14%.
The roles and commands were those of the first run, with a fourth machine for SeaweedFS. The long recording on the gateway ended at 1,700 s, so that its audit ran beside the load. It used `--wallets 8 --write-interval-ms 500 --read-interval-ms 50 --recovery-seconds 100`.

These things differ from a deployment:

- 28 validators retain 12,000 blocks, and 12 and the gateways 6,000, so far more snapshots are full ones than by default. The snapshot interval is the default of 30 s.
- The power loss drops unsynced writes only on a volume of 8 GiB. That held every block log. Of the 12 with the shorter retention, it also held the snapshots on four, the history on four, and both on four.
- Two validators prune only what they have read back from the store, which has no replication. The others have `prunes_without_archive`.
- The rolling restart stopped a validator every 10 s without waiting, and at most one other was down. It also set `execution_strategy = "parallel"`, which the restart after the power loss undid.
- Validators have `rpc.access=public`, and a lost site's load machine stays connected to the other sites.

### The promises

| Promise | Evidence | Verdict |
| --- | --- | --- |
| A confirmed transaction is saved (1) | The slot, index and code of all 183M outcomes, against the replayed chain | Held |
| Finalized blocks never revert or differ (2) | One chain of 192,442 blocks, whose result all 40 validators have | Held |
| Results equal serial execution, and nothing wrong is finalized (3, 23, 25) | Two replays compared every result hash and receipt, and 4,281,853 balances. `mesa audit` verified 193,161 confirmations | Held |
| Nonce order, at most once (4) | Every entry of the replay | Held |
| Finalized reads are fresh (13) | 351,794 answered reads of the benchmark's 360,000, and the recordings | Held |
| Authority, matching, block times, statuses, streams, other reads and proofs (5-12, 14-18) | 48 consecutive recordings on the validators, with 1,140 s of workload, 78,254 transactions and 9.4M observations. One on the gateway covers the first 1,700 s | Held |
| The network resumes, and validators catch up and repair (19-21) | All 48 passed. The last tolerated no absent validator, and the others 13 | Held for validators, and **failed** on the gateway (finding 1) |
| No proof names a correct validator (27) | All validators' stored proofs at the end, and their conditions every 5 s, name only the 13 liars | Held |
| 22, 24, 26, 28 and 29 | No validator reported a wrong served answer or used over 5 GiB | Not checked by clients |

Each load machine again changed a code, an entry index and a slot in a copy of its first records, and got those three violations.
