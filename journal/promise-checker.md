# The promise checker

## Problem

`mesa bench` checks receipts and balances with the auditor, which the validators also run. It sends well-behaved traffic and makes
few reads. Comparable ledgers had most of their safety errors in the query layer, so we needed a check of everything that the API
says, by an author who had read only the documentation, the API types and the encodings.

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
other faults each ended in a halt or in serial mode, and the history passed. `forged-signature` did not trigger on the checker's forgeries.

A gap of 25 s with 4 validators looked like a liveness bug and was not: after a total outage, all four replayed 3,200 slots from genesis on a starved CPU.

No run lost or changed a confirmed transaction, showed two chains, or returned a stale finalized read.
