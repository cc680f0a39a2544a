# The final check on one machine

A model that wrote none of the product compared what clients sent and received, under load and faults, with the [promises](../docs/promises.md). The client, the serial model and the checks of [`experiments/history-check`](../experiments/history-check/README.md) follow the documents, and share no code with the product.

**No run showed a lost transaction, a wrong result or a node that did not recover.** The [second check](#the-second-check) found two wrong answers: an incomplete `getAccountListProof`, which is fixed, and a refused token on a node with a wrong clock. In the first, one run of `mesa check-promises` failed, through [a bug in its own client](bugs/promise-checker-ignores-expired-grant.md), which is fixed.

## Commits

| Build | History check | `check-promises --local 4 --gateways 2` | `.ci/check-upgrade` | Seven loss reproductions |
| --- | --- | --- | --- | --- |
| c04b1145 | 21 runs pass: 1,179,805 entries, 672 faults, 12 disaster recoveries, 15 validator changes. Four more failed [in the harness](#errors-of-the-harness) | Passes | Passes | Pass |
| 9db51543 | The 11 runs below pass: 652,478 entries, 307 faults, 4 recoveries, 5 changes | **Fails**, by that bug | Passes | Pass |
| 1428f223 with the fix of that bug | Runs 1 to 6 pass again: 191,507 entries, 163 faults, 5 recoveries, 5 changes | Passes | Passes | Pass |

The fault counts include draws that the harness skipped, such as a lost disk that would have reached 1/3 of the stake.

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

## Not covered by the first check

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

## The second check

It followed rule A6, the catch-up without signature checks, the handling of a full disk, the new history reads, parallel sealing, `getAccountListProof` and the payout's single search. The harness gained list proofs, the faults `exhaust-disk` and `wrong-clock`, and `check_payouts.py`. Only runs 5 and 9 to 17 request list proofs.

Up to eight runs shared 12 cores, at a load average of up to 400. Each has four validators unless it says otherwise, and all but run 15 have one or two gateways. Up to run 15, the seed is 50 plus the run's number. Of the release builds, only 17ee5313 has fault injection.

| Run | Build | Options of `check.py` | Faults | Entries | Fault count | Verdict |
| --- | --- | --- | --- | --- | --- | --- |
| 1 | 17ee5313 | S3, 3 validator changes | D, G, S | 22,530 | 29 | Passes |
| 2 | 17ee5313 | Upgrade from ff3b092f, archive, directory store, 2 changes | D, G, S, `archive-fault` | 34,217 | 32 | Passes |
| 3 | 17ee5313 | Directory store, 1 change | D, G, S, `power-loss`, `wipe-third` (2 recoveries) | 18,231 | 24 | Passes |
| 4 | 17ee5313 | | G, `full-disk`, kills, power losses | 28,489 | 25 | Passes |
| 5 | 17ee5313 | | G, `wrong-clock` (15), kills, pauses | 49,995 | 20 | **Fails**: refused tokens |
| 6 | 17ee5313 | Directory store | G, S, C, kills, lost disks, power losses | 29,596 | 67 | Passes |
| 7 | 17ee5313 | | G, `transient-bug`, `halting-bug`, kills, partitions, outages | 25,324 | 16 | Passes |
| 8 | 17ee5313 | `--latency-ms 40` | G, `byzantine`, kills, partitions, pauses | 21,674 | 39 | Failed by an error of the checker |
| 9 | 17ee5313 | Directory store | `exhaust-disk` on tmpfs (15), kills, pauses | 23,766 | 21 | **Fails**: one list proof |
| 10 | 1b5f1f55 | Directory store | S, `exhaust-disk` on ext4 (3), power losses, lost disks, outages | 35,164 | 13 | Passes |
| 11 | 1b5f1f55 | `--validators 7 --drop-lost --latency-ms 40` | D, G, `wipe-third` (2 recoveries), `starve-executor`, `rate-limit` | 28,506 | 19 | **Fails**: one list proof |
| 12 | a1cf4393 | Directory store, `--presigned 120000`, which reached 29,178 entries in a second | D, G, S | 153,595 | 18 | Passes |
| 13 | a1cf4393 | Upgrade from ff3b092f, S3, 1 change, `--latency-ms 20` | D, G, S | 28,125 | 28 | Failed by a stray SIGHUP |
| 14 | a1cf4393 | Archive, directory store | D, G, `archive-fault`, `power-loss-all`, `freeze-disk`, `exhaust-disk` | 35,356 | 24 | Passes |
| 15 | 17ee5313 | `--validators 7 --latency-ms 60` | `byzantine`, kills, pauses, partitions, packet loss | 30,115 | 21 | Passes |
| 16 | a1cf4393 | Run 13 with its seed, from a shell that stayed open | D, G, S | 32,517 | 26 | Passes |
| 17 | The fix in 51cb988b, development profile | Run 9 with its seed | As run 9 | 53,974 | 19 | Passes |

In each failed run, every other check passed. The self-tests of runs 1 and 14 detected 52 of 52 and 54 of 54 corrupted records.

| Other check | Build | Size | Verdict |
| --- | --- | --- | --- |
| `check-promises --local 4 --gateways 2 --load-rate 2000`, all 18 faults | 17ee5313 | 22,543 signed, beside the load | Passes |
| The same with the default faults and `--load-rate 10000` | a1cf4393 | 16,274 signed, beside the load | Passes |
| `bench --heavy-client unpaid-fees`, `check-promises --rpc` and `audit`, through kills and pauses | a1cf4393 | 99,843 entries. 18,321 of the heavy client's 2,340,000 transactions executed | Passes |
| `check_payouts.py` | 1b5f1f55 | 12,000 rows, 41 faults, 23 killed commands, 60 runs of a copied file | Each row is paid once |
| The reproduction of a slow fsync | 17ee5313 | The longest gap is 3.8 s of a permitted 6 | Passes |
| The reproduction of a catch-up on a limited link | 17ee5313 | `ready` within 5 s | Passes with `rpc.access = "public"`. Unchanged, its load is refused by the private default |

### Violations

**`getAccountListProof` omitted accounts that existed at its context** (promises 14 and 15). It looked the ids up in the confirmed state, and proved them in a later block. In runs 9 and 11 that block had opened a listed wallet's account. Beside `--heavy-client mass-opening`, 257 of 6,132 answers were incomplete. A stale node also answered with an omitted wallet, where `getBalances` returns `catching_up`. A payout is unaffected, because it reads each omitted wallet again. 51cb988b fixes both: 0 of 6,957 answers were then incomplete, and the stale node returned `catching_up`.

**A private node whose clock is ahead refuses valid tokens** with `unauthorized` (promise 12), because it judges their expiry by the system clock. Run 5 had 32 such violations, at offsets of an hour and a year. The behavior is unchanged and now [documented](../docs/operations.md#a-wrong-clock), so `wrong-clock` still fails `access_control`.

Rules version 5 otherwise held in that run: 4,808 blocks with payments were backdated by at most 83 ms, and 2,516 uses of a trade key's own nonces and 843 `frozen` receipts equal the model's.

### Errors of the harness

- Run 8 expected outcomes from a validator that was forging and withholding its own lane. None of the unreported transactions had executed, and no promise covers their inclusion. A lying validator must now report only executed transactions, and the same record then passes.
- In run 13 a paused gateway received SIGHUP when the shell that had started the run exited. So did one validator of the run with unpaid fees, which was then restarted by hand. Keep that shell open.
- The first `check_payouts.py` repeated `--pay-again` for a complete payout, which the command rightly refused.

### Not covered

- Latency, a large state, the overlay, BLS, and a store that loses objects for good.
- Whether A6, the omitted signature checks and parallel sealing were exercised: the runs create their conditions, but count none of them.
- Wrong clocks on several nodes or on a gateway, and a disk that the chain's own growth fills.
- A payout's list proofs, which need 32 payees, and a payout beside another payer. The payment queue and the client libraries.
- `.ci/check-upgrade` and the loss reproductions.
