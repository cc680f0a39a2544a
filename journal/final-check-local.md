# The final check on one machine

A model that wrote none of the product compared what clients sent and received, under load and faults, with the [promises](../docs/promises.md). The client, the serial model and the checks of [`experiments/history-check`](../experiments/history-check/README.md) follow the documents, and share no code with the product.

**No run showed a lost transaction, a wrong answer or a node that did not recover.** One run of `mesa check-promises` failed, through [a bug in its own client](bugs/promise-checker-ignores-expired-grant.md), which is fixed.

## Commits

| Build | History check | `check-promises --local 4 --gateways 2` | `.ci/check-upgrade` | Seven loss reproductions |
| --- | --- | --- | --- | --- |
| c04b1145 | 21 runs pass: 1,179,805 entries, 672 faults, 12 disaster recoveries, 15 validator changes. Four more failed [in the harness](#errors-of-the-harness) | Passes | Passes | Pass |
| 9db51543 | The 11 runs below pass: 652,478 entries, 307 faults, 4 recoveries, 5 changes | **Fails**, by that bug | Passes | Pass |
| 1428f223 with the fix of that bug | Runs 1 to 6 pass again: 191,507 entries, 163 faults, 5 recoveries, 5 changes | Passes | Passes | Pass |

Later commits were not checked here. The fault counts include draws that the harness skipped, such as a lost disk that would have reached 1/3 of the stake.

## Runs on 9db51543

Each has four validators and two gateways unless it says otherwise. Three runs at a time shared ten cores of a busy virtual machine, and runs 10 and 11 had two cores. `D` is `default`, which has kills, pauses, partitions, packet loss and lost disks. `G` is `gateway-fault`, `S` is `store-outage`, and `C` is the four `corrupt-` faults. A run with a store retains 600 blocks.

| Run | Seed | Options of `check.py` | Faults | Entries | Fault count |
| --- | --- | --- | --- | --- | --- |
| 1 | 41 | `--history-store s3 --changes --self-test` | D, G, S | 29,993 | 22 |
| 2 | 42 | `--upgrade-from` ff3b092f, `--archive --history-store directory --changes` | D, G, S, `archive-fault` | 26,383 | 21 |
| 3 | 43 | `--history-store directory --changes` | D, G, S, `wipe-third`, `power-loss` | 11,535 | 20 |
| 4 | 44 | `--validators 7 --drop-lost --latency-ms 40` | D, G, `wipe-third`, `starve-executor`, `rate-limit` | 14,762 | 24 |
| 5 | 45 | Three gateways, and parallel execution forced (9,203 executions of a block) | D, G, C, power losses, frozen disks | 18,170 | 41 |
| 6 | 46 | `--history-store directory` | G, S, C, kills, lost disks, power losses | 24,191 | 37 |
| 7 | 47 | Fault injection (18 vetoes) | `transient-bug`, `halting-bug`, G, kills, partitions | 28,373 | 23 |
| 8 | 48 | Fault injection | `byzantine`, G, kills, partitions | 27,955 | 67 |
| 9 | 49 | `--presigned 160000`, which reached 21,374 entries in a second | D, G | 175,512 | 20 |
| 10 | 1 | `--hold-fee`, one gateway (361 failures by that fee) | None | 263,094 | 0 |
| 11 | 31 | `--archive --history-store directory --self-test` | D, G, S, `archive-fault`, `long-stall`, `power-loss-all` | 32,510 | 32 |

Both self-tests detected 52 of 52 corrupted records. The model reproduces all 502 blocks of the five files of execution vectors.

## Promise by promise

The observations are the sums of those 11 runs, and none is a violation. The first five rows are the core promises.

| Promise | What was compared | Observations |
| --- | --- | --- |
| 1, 2: a confirmed transaction is saved, and blocks never revert | Each reported record, block and certificate with the final chain; the depth of each finalization | 190,839 records, 1,539,689 block positions, 162,122 certificates, 748,202 depths |
| 3, 5, 6: results equal serial execution; authorization; price and time priority | Every receipt and result hash with the model; each entry with what a client sent | 816,198 receipts and results, 657,166 authorizations, 101,358 invariants |
| 4: nonce order | Each executed nonce and expiry | 651,664 |
| 13: a finalized read reflects every earlier finalized block | Each such read with all finalizations that a client saw before it | 44,465 |
| 3, 20: a shared bug finalizes nothing wrong, and a lying minority does not halt the network | All other checks, through injected bugs and lies | 43 attempted injections |
| 7: makers go first | The order in each block, atomic batches included | 13,369 |
| 8: block times | Equal and monotonic times; dates against the client's clock. The largest backdating was 158 ms | 1,401,912 times, 25,343 dates |
| 9, 10: final statuses and retries | Each `superseded`, `expired` and lookup verdict with the chain | 90,712 and 6,780 |
| 11: streams | One true outcome per sequence, `partial` included; their order; complete streams | 605,523, 15,988 and 3,319 |
| 12: valid responses | The OpenRPC schema; errors and refusals against the state | 860,117 and 948,790 |
| 14: reads of one state | Each value with the model at its context; past balances | 89,893 and 18,185 |
| 15: lookups and absence | Transactions, holds and each "not found"; the lag of unmarked reads | 15,142, 3,504, 3,948 and 63,226 |
| 16: complete pages | History and references, fills and postings, with cursors that move between nodes | 27,878, 7,460 and 202,889 |
| 17: subscriptions | Continuity and content across nodes; the postings feed; order events; heartbeats | 360,166, 682,491, 13,667 and 2,257 |
| 18: proofs | Account, state and receipt proofs; set proofs | 16,962 and 359 |
| 19, 20: the network resumes | Every node is ready within 60 s of each round of faults; removed validators exit | 151 and 3 |
| 21, 28: repair and pruning | At the end, every node that should have the whole chain serves it, gateways from the store | 81 |
| 22, 24, 27: no conflicting vote, false alarm or false accusation | Stored evidence, findings and health states | 10,379 and 8,313 |
| 25: supply and audit | The supply after each block with entries; `mesa audit` from the store's snapshots | 25,356 and 5 |
| [Disaster recovery](../docs/recovery.md) | The successor keeps every block that a client saw, and its state; retired keys do not start; the sealed archive's statuses | 6,308 |
| [Access control](../docs/access.md) | Private answers disclose no foreign balance, record, batch or hash | 8,782 |

## Not covered

- Latency, the peak load, 40 validators and 20M accounts. Most runs stayed near 1,000 entries a second or below, on a small state. See [the check in five sites](final-check-five-sites.md).
- Promises 23 and 26, which clients cannot observe, and 29 beyond the two payout reproductions. The commands, the client libraries and the payment queue are outside this harness.
- Wrong clocks, BLS, the overlay, and `--destroyed` and `--supersede` in a recovery.
- Subscriptions and guardians' tokens on private nodes.
- A store that loses objects for good, and any S3 server except SeaweedFS.
- `full-disk` and `--limits` (2,200 evictions) ran only on c04b1145.

## The loss reproductions

Seven scripts showed faults of ff3b092f. Four run unchanged. Three call `mesa recover export`, which no longer exists, so copies use `recover successor` and `retire` with the same triggers and the same or a stricter verdict.

| Trigger | Committed test |
| --- | --- |
| A validator with abandoned blocks answers late, after the recovery | `a_validator_with_higher_abandoned_blocks_does_not_disturb_the_successor`, which pauses that validator instead of delaying its bytes |
| The only survivor lacks the history below its snapshot, and a later payment needs a record | `a_survivor_with_a_snapshot_above_its_log_keeps_its_earlier_records_and_the_later_payments` |
| The only survivor has installed a snapshot and no later block | That test, and `an_installed_snapshot_is_kept_without_any_later_block` |

## Errors of the harness

- A finalized postings feed with a `guardian` filter started before that guardian was finalized, and rightly lacked an earlier posting. The setup now waits.
- The first outage of a directory store replaced a symbolic link. Nodes resolve `location` once, so running nodes noticed nothing, and two gateways that started meanwhile kept the empty target while they reported `ready`. The fault now exchanges the directory itself. An operator who repoints such a link must restart the nodes.
- One run could not create its bucket, and one hung because Python discarded a task's cancellation.
