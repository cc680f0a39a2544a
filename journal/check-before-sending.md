# Checking outcomes and balances before they are sent

## The problem

Of 15 bugs planted behind the hash comparison of `772eec4`, 11 gave a client wrong answers, and the [sampled check](served-answers.md) missed 7 for over 10 s. Its reaction did harm too:
a wrong `parentId` in `getBlock` made every validator refuse all submissions, and a snapshot of a wrong store halted the network.

## Where the expected balance comes from

Only the last option was built. The others were rejected on the figures given.

| Option | Verdict |
| --- | --- |
| A Merkle proof per read | A finalized one takes 511 ms |
| Lock the auditor, or queue reads between its blocks | At 500,000 tx/s a block occupies it for most of 10 to 16 ms, against a budget of 5 ms per read, and reads would delay votes |
| A fourth copy of the accounts | 640 MB for 20M |
| Hashes at the confirmed height, with undo data | Needs a write stamp per record, and updates the table before a block's outcomes are sent |
| **32-bit hashes 4 blocks below the finalized height, and the auditor's changes above** | 80 MB. A finalized read searches 4 blocks, and a confirmed one about 37. The changes are shared with the auditor's undo log |

Nonces are kept whole (24 MB for 3M wallets), because statuses are derived from them. The hash key is random per process, so a collision does not repeat on other validators.

## Endings

The auditor's decoder derives each submission's id, nonce and expiry. The server must present a receipt or a nonce to obtain an `AuditedStatus`, and the finished answer is compared with that.
Transactions that nobody awaits cost only the update of their records' hashes.

The first version trusted any receipt below the retained blocks. A wrong code was then refused for about half a second, and sent on the client's next retry. Hashing the whole block for each old lookup
would read megabytes for one record. It is therefore done only for a receipt that reports a failure or has no event beyond its fee, which covers a changed code in both directions.
Wrong events in an old applied receipt remained sampled, as did an id that the index has lost, until [planted bugs](rare-planted-bugs.md) used both gaps.

## The reaction

Restart groups by stake were considered. But once wrong outcomes and balances are refused, nothing is urgent enough for an automatic restart, which a false alarm on every validator would turn into an outage.
So the restart, its groups, its 24-hour limit, the `suspended` state and `checks.pending` are gone. The price is that a node with a wrong store publishes no snapshot until its operator restarts it,
and that a restart serves a withdrawn method again until the next sample.

The sampler lost its resubmissions, status keys and sampling of clients' answers. That removed fewer lines than the new checks added: the crate's sources grew from 3,532 lines to 3,767.

## Cost

One validator in the optimized dev profile, on a 32-core AMD EPYC with a load average of 55 to 120, over loopback:
`mesa bench --local 1 --read-rate 20000 --tuning core_count=8`. Every transaction is awaited there, where one of 40 validators awaits a fortieth.

| Share of `perf` samples, with `--rate 50000 --wallets 300000 --accounts 2000000` | First version | Without decoding an executed entry again |
| --- | --- | --- |
| Decoding submissions (includes admission's own BLAKE3) | 1.0% | 1.1% |
| Committer | 1.1% | 0.5% |
| Reads | 0.7% | 0.7% |
| All checks before sending | 2.8% | 2.3% |
| The sampler's thread | 1.6% | 2.0% |

Six runs of builds without and with the checks, side by side, with `--rate 5000 --wallets 100000 --seconds 15`:

| Run | CPU us per transaction | Confirmation p50, ms | Confirmation p99, ms | Read p99, ms |
| --- | --- | --- | --- | --- |
| 1 | 162, 165 | 24.3, 24.9 | 491, 142 | 16.7, 16.6 |
| 2 | 165, 165 | 19.8, 20.8 | 388, 282 | 53.4, 24.8 |
| 3 | 190, 190 | 16.9, 17.5 | 224, 381 | 13.6, 23.2 |
| 4 | 218, 221 | 14.0, 14.1 | 27.4, 28.6 | 7.4, 7.9 |
| 5 | 232, 233 | 13.2, 13.0 | 34.4, 115 | 7.0, 6.5 |
| 6 | 227, 229 | 12.7, 12.8 | 21.9, 23.9 | 5.7, 5.8 |

The machine was too busy to resolve 1 ms of p99. Against `772eec4`, the confirmation p99 was worse in 10 of 14 such pairs and better in 4, by up to 346 ms. [Later runs on an idle machine](served-answers.md#cost-of-the-checks-before-sending) found no difference beyond their noise.

## The sampler's budget

On 40 machines at 400,000 tx/s, the sampler took 0.10 core and its requests another 0.15 on the read threads, against a budget of 0.06. The budget covered neither those requests nor the classification of
receipts, and a kind's first check ignored it. It now covers all three, apart from 20 ms of credit per new kind, and is 0.036 core on 8 cores. Large blocks are classified less often.
Sampled answers are therefore checked less often than when the detection times were measured.
On one local validator at 100,000 tx/s, the thread and the read threads together used 0.097 core in the 10 s after the load began, and then 0.040 to 0.043 (one run).

## Which checks the clients keep

| Check | Decision |
| --- | --- |
| An answer against its request, its signed instruction, a proof or the running balance | Kept. It guards against a faulty validator or proxy, and `wrong_answers.rs` tests each kind |
| Encoding a decoded answer or receipt again; parsing a formatted amount, time or statement again | Now tests. They compared deterministic local code with itself, and none of the six [planted client bugs](planted-bugs.md) tripped one |

The check against the instruction has a cost: each client needs a case per instruction. Python lacked the one for `approve_change`, and refused valid histories until its test read the vectors of rules version 3.
