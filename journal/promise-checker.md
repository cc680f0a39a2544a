# The promise checker

## Problem

`mesa bench` checks receipts and balances with the auditor, which the validators also run. It sends well-behaved traffic and makes
few reads. Comparable ledgers had most of their safety errors in the query layer, so we needed a check of everything that the API
says, written from only the documentation, the API types and the encodings.

## Decisions

| Question | Chosen | Rejected, and why |
| --- | --- | --- |
| Source of truth | The clients open their own wallets, assets and market. The history then holds every transaction that can change them, and a 500-line model predicts each receipt. | Replaying the whole chain: about 150 bytes times 50,000 tx/s, and a second copy of what `mesa bench` does. |
| Consistency of reads | Every response names its height, so a read is compared with the model at that height, and its height with earlier finalized ones. Both are lookups. | A general linearizability search: exponential, and unnecessary once the order is known. |
| Transport | One connection per request, sent once. | The client crate or a connection pool: both retry, which hides a lost or repeated response. |
| Read rate | Open loop, with a 15 s timeout. | Closed loop: all readers end up waiting for one paused validator. The long timeout keeps reads that span a pause, which are the likeliest to be stale. |
| Planted violations | Edits to a recorded history of a real cluster. | A synthetic history: it would test the checker against its author's idea of the API. |
| A network that never recovers | The model stops at the last height that no unresolved transaction can have changed. | Checking everything: one outage would show as hundreds of wrong balances. |

Only the chosen options were built.

A wrong guess: we expected any run to exercise every check. A 3 s run with two total outages signed no invalid transaction, and
failed as "not exercised". Each wallet's last round and the audit now exercise every check, so the integration test does not depend on timing.

## Findings

All runs were `mesa check-promises --local N`, development profile, on a shared 32-core machine with a load average of 60 to 400.
Times are therefore upper bounds.

| Finding | Seen as | Outcome |
| --- | --- | --- |
| `getTransactionStatuses` took its context before its lookups, so a status could be newer than the context, at either commitment. | `transaction_lookups`: 17 of 96,262 observations in four runs with 4 and 7 validators | Fixed |
| `submitAndWait` at `finalized` never reported `superseded` if `timeoutMs` was shorter than finality. It needs slots over about 90 ms, so no run with 20 ms slots could show it. | `recovery`, with 70 validators; reproduced with 4 and `--chain slot_duration_ms=136` | Fixed; both runs pass |
| With an overlay and 23 of 70 disks wiped, restarted validators waited 20 window timeouts for their neighbors. | A confirmation gap of 33.7 s | Fixed; 13.9 s with the same seed |
| History is repaired slowly after bulk damage. With a volume's `rows` deleted, reads failed for 60 s and logged 27,045 errors. No answer was wrong. | `internal_error` responses under `corrupt-disk` | Fixed; the same seed logs 21 errors in all |

As a control on live validators, we removed the auditor's gate and repeated one shared bug in every transaction for 6 s. `serial_execution`
reported 197 violations for `wrong-receipt`, 138 for `program-bug` and 161 for `scheduler-race`. With the gate, nine of the guard's
other faults each ended in a halt or in serial mode, and the history passed. `forged-signature` did not trigger then; the last section says why.

A gap of 25 s with 4 validators looked like a liveness bug and was not: after a total outage, all four replayed 3,200 slots from genesis on a starved CPU.

No run lost or changed a confirmed transaction, showed two chains, or returned a stale finalized read.

## The recheck after the speed work

The list of promises was rebuilt from the documentation and then compared with the old one, again without reading the system's code.

| Gap | Chosen | Rejected, and why |
| --- | --- | --- |
| A client cannot see that an outcome was early. | After each notification, read on the same WebSocket. A lower height shows that it was early, which is a violation unless the stream asked for it. | An HTTP read from the same validator: it may have restarted in between, and a confirmed read may then go back. |
| A stream's transactions almost always shared one block, so order was untested. | Stream the first and the last of four nonces, and send the others elsewhere. Only transactions that no other request has carried count, because a retry names its original block. | |
| A root that is reported too early would still be the right block. | `commitment_depth`: a transaction that is signed after height h was reported as finalized must execute above h + 32. It needs no clock. | Block timestamps: they come from the leaders' clocks. `finalizedHeight` at most `confirmedHeight` in `getStatus`: built and removed, because nothing promises that both are read at one instant. |
| A stale account proof passed in a recent context (found in a review). | Freshness and `minContextSlot` use the proof's own header. The root in a proof's confirmation also counts as finalized for later reads. | |
| The read timeout was 15 s, below the server's wait on chains with long slots. | The server's waits, derived from the genesis, plus 10 s. | |

A wrong guess: we thought that `forged-signature` ignored our forgeries because of their form, and added five more forms. All were still refused. The fault does
not touch admission, although `docs/guard.md` said so. It forges a `noop` of the ledger's last wallet, which was one of our busy wallets, so a real transaction
usually took the nonce first. It halted the network in 2 of 9 injections. With an idle last wallet it did so in 8 of 8.

Rehearsals: `mesa check-promises --local N`, development profile with `fault-injection`, on a shared 32-core machine with a load average of 15 to 40. None found a violation.

| Validators, seconds, `--load-rate` | Faults | Observations of `early_outcomes` | Demonstrably early notifications | Snapshot downloads |
| --- | --- | --- | --- | --- |
| 7, 150, 2,000 | `kill`, `kill-all`, `pause`, `wipe`, `stall-minority`, `scheduler-race` | 5,721 | 9 | 0 |
| 16 (with collectors), 100, 3,000 | The same without `kill-all` | 3,563 | 17 | 10 |
| 4, 85, 15,000 | `wipe` | 3,231 | 14 | 3 |

Few outcomes are demonstrably early, probably because each wallet has one round in progress, and soon waits for the stalled validator over HTTP.
In the first run the wiped validators replayed from genesis, so a wipe alone does not test state sync. Checking that run's 35 MB history took 5 s and 288 MB.

## Rules version 2

The checker had missed two planted bugs, amounts that pass through `f64` and a product that wraps in both executors, because its amounts were small.
It also assumed one set of rules. The extension was again written from only the documentation, the API types and the encodings.

| Question | Chosen | Rejected, and why |
| --- | --- | --- |
| Which version a block has | One finalized header every 500 ms, and a bisection when it changes. The version never falls, so two equal headers determine the blocks between them. | Every header: `getRawBlocks` includes the payload, up to 4 MiB. `rulesVersion` of `getStatus`: it is a claim under test, and does not give the first height. |
| Large amounts | Every third wallet holds 2^58 + 1, and large transfers go only to those wallets. Large bids rest below every other price. | Large balances everywhere: hardly any transfer would fail, so the order of execution would not show. |
| An unpaid exit | The wallet holds its whole fee balance for 59 slots. If the exit is refused, as under version 1, it applies when the hold expires. | Transferring the balance away: the wallet would need another's help to continue. |
| The required fee | Computed from the specification. | The function in `mesa-types`: the primary executor and the clients use it, so an error would cancel out. |
| Repair without a reader | The audit reads no old history from a validator until `isRepairing` is false, and any `history_unavailable` after that is a violation. | Retrying until the reads succeed: the reads themselves start the repair, which was the original bug. |
| A false absence at `confirmed` | Judged by `stale`, `minContextSlot` and the context. | A bound on the age of the denied block: the API promises none. |

The workload's own reads can still reveal damage before the audit, so `history_repair` does not replace the storage tests.

The fixture is now a recording of an activation: three validators ran this build, and the fourth was upgraded from the first release after 4 s. It has 338 transactions
under version 1 and 971 under version 2. Claiming either version for the whole run fails `serial_execution`. Eight more such recordings passed. Six were under half the size,
but none of those had a fill above 2^53, and the one that we tried missed rounded quantities.

Runs of `mesa check-promises --local 4`, development profile with `fault-injection`, on a shared 32-core machine with a load average of 120 to 165. None of these found a violation.

| Seeds | Faults | Longest confirmation gap |
| --- | --- | --- |
| 1, 2, 3, 4, 6, 11, 12, 13 | All 14 | 10.3 s |
| 5 and 14, with `--load-rate 3000` | All 14 | 19.9 s, while three killed validators replayed from the genesis |
| 15 | `corrupt-disk`, 22 times | 0.3 s |
| 7, with `--load-rate 20000` | `corrupt-disk`, 7 times | 13.5 s |
| 8 | `corrupt-disk`, `wipe`, `kill-all` | 6.3 s |

A first run of seed 1 failed `recovery`: a validator received a SIGHUP during or just after a `pause`. The shell that had started the run in the background exited at about that time.
The sender was not identified; the validator, the test network and the commands never name that signal. The other runs of the table were not affected.

## The recheck after divided signature checks, archives and evidence

Runs of `mesa check-promises --local N --load-rate 2000` with all 14 faults, development profile with `fault-injection`, two at a time on a shared 32-core machine with a load average of 12 to 120.
Seeds 101 to 111 ran 206e7ef, and 112 to 116 the code of ea23990, which changes slot deadlines. Each seed ran once. The 16 runs injected 350 faults, and none found a violation.

| Seeds | Validators | Other options | Longest confirmation gap |
| --- | --- | --- | --- |
| 101, 104, 105, 111, 112, 115 | 4 | | 12.7 s, across a `program-bug` and a `kill-all` |
| 107 | 4 | `--seconds 120` | 12.5 s |
| 103, 114 | 7 | | 11.2 s |
| 102, 106, 113 | 4 | `--tuning min_divided_signatures=1` | 11.9 s |
| 108 | 7 | The same | 8.0 s |
| 110, 116 | 4 | `--tuning served_check_cpu_percent=20`, to provoke false alarms | 11.4 s |
| 109 | 4 | Both tunings | 5.6 s |

The validators' logs show no panic and no failed served-answer check. Every proof that they logged names a validator into which the matching fault had been injected.

Not covered: archives, unequal stakes, partitions, power loss and rule R4. The background load ends after `--seconds`, but the last round of faults went on for up to 76 s more, with only the checker's clients.

### Upgrading a directory of the first release

cac4a66 created a `mesa cluster` and made payments, holds and trades. 206e7ef resumed it with unchanged configuration files, warned of four removed keys, and activated rules version 2.
The old binary then ran all 44 commands of its own `docs/cli.md`, verified a receipt from before the upgrade, and captured an old hold of 100 days. The new `mesa audit` passed from the genesis on all four validators.

The old commands differ where rules version 2 does:

| Old command | Result |
| --- | --- |
| `order place` after a scheduled cancel is due | It cannot decode `seat_suspended`, and was still waiting after 60 s |
| `history` and `statement` that include that receipt | They fail with `unknown variant`, also after the seat is resumed |
| `order replace` with a quote that crosses or lacks funds | It prints a cancelled order of 0 lots, and exits with 0 |
| `hold place` for 100 days | `invalid_parameter` |
| `audit` | It reports the first block of version 2 as wrong |

## Ten minutes of random faults on 40 machines

On commit `a800e2f` with `fault-injection`, before rules version 2. 640 s at the reference load, with 55 faults drawn at random over 606 s. The block logs were on a device that loses unsynced writes at a power loss.

```sh
mesa bench ... --seconds 640 --timeout-ms 60000 --check after      # on each client host
mesa check-promises --rpc ALL_ADDRESSES --seconds 640 --history FILE --recovery-seconds 200
mesa admin --config FILE inject-fault --slot SLOT scheduler-race   # the shared bug; enable-parallel 6 s later
```

| Faults | Count |
| --- | --- |
| Kills | 11, of which 4 hit 13 validators |
| Pauses of 1 to 3 s | 8, of which 3 hit 14 validators |
| Partitions of 3 to 5 s | 9, of which 2 were one-way and left no quorum |
| Power losses | 12, of which 5 hit all 40 |
| Disk losses | 8 |
| Scheduler races, injected on every running validator | 7 |

| Measure | Result |
| --- | --- |
| Violations | None, in the history check and the promise checker's 22 checks |
| Transactions | 32.0M, all confirmed and finalized. 4.9% were refused first, by validators that were catching up or halted |
| Confirmation p50 / longest | 36 / 8,536 |
| Longest gap in confirmations | 6.5 s |
| Ready after a restart (244) | Median 5.2 s; one took over 15 s (26.5) |
| Ready after a disk loss (8) | Median 13 s, longest 28 s |

## Rules version 3 and validator changes

The list and the model were extended from the documentation and the public types' signatures, again without reading the system's code.

| Question | Chosen | Rejected, and why |
| --- | --- | --- |
| Earlier rules versions | Kept, with a second fixture for version 3. | Deleting them: the checker could no longer follow the activation that every released network still needs. |
| Guardians | One wallet requires approval and is recovered in a round of its own, whose transactions never expire. | Random policies: the `noop` that fills an expired nonce would be refused forever. |
| The sponsor | The idle wallet, which is also the guardian and a payer in settlements. Its nonce must stay 0, and its signature must authorize neither. | A busy wallet: its client predicts its own fee balance. |
| Set proofs | The four conditions of `docs/api.md`, on the raw bytes. | The clients' verifier: an error in it would cancel out. |
| Retired addresses | An address whose last connection failed is drawn 20 times less often. | Dropping it: a restarted validator gives the most doubtful answers. |

`history_repair` compared `--max-unreachable` with at most 16 audited validators, so with 40 retired addresses a missing history could not have failed it. It now counts over all addresses.

The first run matched all 4,157 receipts, and differed from the documentation in four answers. None was a wrong value, so the checker follows the system:

- A failed order of 0 lots has no `discarded` event. Now documented.
- `getHold` returns two nulls for a hold that was never placed. Now documented.
- The topic `accounts` includes freezes. Now documented.
- `getValidators` gives set 0 the genesis `minFee`, where the specification's set 0 has 0.

Development profile with `fault-injection`, on a shared 32-core machine with a load average of 35 to 440. Each row ran once, except the first, and none found a violation.

| Validators | Load, tx/s | Faults | Signed | Longest confirmation gap |
| --- | --- | --- | --- | --- |
| 7, all replaced in four changes; two runs | 1,000 | Kills, a pause, a wipe, a stall, 14 kinds of lie and 3 shared bugs | 40,593 and 40,568 | 1.3 and 1.8 s |
| 4, seed 201 | 4,000 | All 14 of `--faults` | 24,441 | 33.2 s, while all four replayed from the genesis at a load average of about 400 |
| 7, seed 202, `min_divided_signatures=1` | 3,000 | All 14 | 17,225 | 14.4 s |
| 70, seed 203 | 200 | `kill`, `pause`, `wipe`, `scheduler-race`, `program-bug`, `equivocate`, `wrong-hash` | 2,736 | 13.8 s |
| 3 with BLS | | A change of stake | 502 | 0.3 s |
| 4, created by 772eec4 | | The activation of version 3 | 4,938 | 0.1 s |
| 1, with 3M wallets, for 600 s | | None | 183,878 | 0.2 s |

The first of the two replacement runs failed on the order of 0 lots, and its history passed once the checker had that exception.
