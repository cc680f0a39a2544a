# Checking what clients are served

## Problem

The guard compared one hash. An experiment planted 14 single bugs behind that comparison: in the delta, the receipt bytes, the chain store, the history keys, the stream and the JSON encoding.
Each gave clients a wrong confirmed or finalized answer on every validator alike, and 11 were never detected.

All figures here are from the dev profile (opt-level 2) on a shared 32-core machine at a load average of 80 to 200, from one run each. They are upper bounds on CPU time, and noisy.

## Before the vote

The receipts are compared with one `memcmp` and a pass over their lengths. The delta is merged with the auditor's sorted changes, which its result
shares with its undo log, so neither executor's thread copies them.
The comparison runs on the guard's own thread: **85 ns per transaction** (`mesa_guard_seconds_total{stage="compare"}` over 506,000 transactions of
`mesa bench --local 1 --rate 50000 --wallets 100000`), 0.2% of the validator's CPU time.

The auditor lists written records and the primary changed ones, so a record that was written and restored may be absent from the delta. A record that the auditor did not write may not be present.

## After the vote: where the expected values come from

The auditor runs ahead of the confirmed block, on forks, and answers name the confirmed or the finalized height. The options were only reasoned about, not built:

| Option | Why not |
| --- | --- |
| Query the auditor under its lock, through its undo log | A book of 250,000 orders would delay the next vote by milliseconds. The undo log ends at the finalized block |
| A fourth copy of the state | The simplest, but 880 MB at 3M wallets and 20M accounts |

The check keeps **a window of the auditor's results, a copy of the small tables, and sampled wallets and accounts**.
A record is known at a height from the last block that wrote or sampled it. Forks need no handling, since only confirmed blocks enter the window.

Old blocks need no memory: the check fetches one from the server, verifies its hashes and confirmation, and then tests the indexes against it.

## What is sampled

Uniform sampling never sees a voided hold among 50,000 transfers a second. Each receipt is therefore classified (`kinds.rs`), and the kind that has waited longest is checked next.
A receipt is checked when confirmed, when finalized and 48 blocks later, because the store answers from different structures at each age.

The check has no wallet, so it cannot make a transaction of its own. Two things reach the path of awaited outcomes instead: it streams transactions of a block that is executed
but not yet confirmed, and it samples the messages that real clients receive. In the table below, the second found four of the bugs first.

Two checks of clients' messages were dropped because a client could have silenced a validator with them:

- "A transaction reported as superseded must not be executed." Outcomes carry 8 bytes of the id, and two own transactions with one prefix cost 2^32 hashes.
- "A message must be valid JSON." A response repeats the request's id, and the server accepts `1e999`, which `serde_json::Value` refuses.

## Planted bugs

`experiments/served-answers` plants 20 bugs, and runs each on 4 validators with `core_count=2` under `mesa check-promises`. The times are from the
start of the workload, so they include the wait for the first
affected transaction. A time of 0 means during its setup.

| Bug | First and last validator, s | Bug | First and last validator, s |
| --- | --- | --- | --- |
| `store-assets` | 0, 2.9 | `event-hold-amount` | 6.1, 6.3 |
| `store-seats` | **7.3, 16.6** | `event-fill` | 1.8, 4.4 |
| `hold-index-payee` | **3.4, over 20** | `receipt-index` | 0.7, 2.9 |
| `view-newest-delta` | 0, 0.9 | `stream-code` | 0.4, 1.1 |
| `history-nonce` | 0.1, 0.4 | `stream-watermark` | 0, 1.0 |
| `history-credit` | 0, 1.4 | `wait-unfinalized` | 0.4, 3.0 |
| `history-reference` | 0.6, 1.0 | `topic-taker` | 1.9, 3.7 |
| `history-cursor` | 0, 1.7 | `topic-book-side` | 3.2, 4.4 |
| `lookup-unfinalized` | 0, 3.9 | `topic-unfinalized` | 0, 0.6 |
| `json-amount` | 0, 1.6 | `block-time` | 0, 0.9 |

The two slow ones showed a wrong guess: that a receipt's check suffices for its records. Under load the check came after the hold had closed, and the
first checks of about 100 kinds delayed the random samples.
With seats and holds sampled four times a second, ahead of everything else, they took 0.8 to 1.1 s and 0.7 to 6.1 s.

On the final code, with the cheaper schedule described below, every validator reported each of the 20 bugs within 2.1 s, and none reported anything without a bug.
These bugs are active from the start. One that begins later waits for its kind's next turn, which was not measured.

A test also changes each field of each answer in turn, and requires a report. It found `rulesVersion` unchecked as soon as `getStatus` gained it.

## False alarms during development

- The check decoded a response with a type that lacks the `stale` field, and took the lost field for a decoding bug.
- `getBlock` without a height is `not_found` while the finalized block is the genesis.

## Cost

With the budget at 1% of 8 cores and each kind due every 3 s, the thread used 8.4% of a core at 50,000 tx/s, which is its whole budget, for 280 answers a second.
The profile is flat: allocation for JSON values 15%, wake-ups 10%, classification 13%. Typed expected values would save perhaps a third, at the price of a second set of API types.
On 40 machines the thread and the server's share were a fifth of the process's CPU time at that load.

These changes were then made together: a budget of 0.75%; 5 s between two checks of a kind, and 30 s for the kinds of size; one earlier receipt per round instead of two;
and no decoding of a block's transactions beyond 32 of one shape. In two validators that ran side by side, the thread used **0.84 us per transaction instead of 1.22**, or 3.9% of a core.
The machine was overloaded and neither reached 50,000 tx/s, so both figures are rough. The server's share was not isolated again.

A budget of 1% of 2 cores allowed about 100 answers a second, too few to reach every kind of a varied workload within 10 s. Hence the minimum of 6 cores, and the credit for the first check of a kind.

## Cost of the checks before sending

The [checks before sending](check-before-sending.md) may cost 3% of CPU, 1 ms of confirmation p99 and 5 ms of read p99. Two release builds of `52f5ee5` ran alternately, after one warm-up each,
on an otherwise idle 32-core virtual machine (AMD EPYC, AVX2 only): `mesa bench --local 4 --rate 50000 --read-rate 5000 --seconds 15`. An uncommitted edit removed the checks from one build:

- Every public `check_*` method of `Reference`, `audit_execution`, `verify_receipt_proof`, `needs_verified_receipts` and `load_earlier_ids` return at once.
- `classify_submissions` takes an admitted transaction's key from its `Admission` instead of calling `decode_submission`.
- `finalize_height` updates no id hashes, account hashes, account counts or seats.

Both builds keep the sampler, the feed, the retained blocks, and the nonce column with `audit_nonce`, from which the server derives statuses. Their cost is not measured.

Each cell has the value without the checks, then with them. The last column is the total time that the virtual CPUs waited for the shared host.

| Pair | CPU us per transaction | Confirmation p50, ms | Confirmation p99, ms | Read p99, ms | vCPU wait, s |
| --- | --- | --- | --- | --- | --- |
| 1 | 55.6, 52.3 | 19.2, 17.5 | 32.0, 28.0 | 11.6, 9.7 | 57, 2.5 |
| 2 | 49.6, 49.0 | 16.8, 16.6 | 26.2, 25.6 | 9.2, 9.1 | 0.1, 0.1 |
| 3 | 51.0, 54.3 | 17.2, 18.2 | 26.8, 28.4 | 9.4, 10.2 | 1.7, 11 |
| 4 | 59.0, 59.6 | 25.4, 22.2 | 43.9, 40.5 | 17.1, 15.4 | 144, 109 |
| 5 | 54.8, 55.4 | 18.2, 18.5 | 28.5, 28.8 | 9.9, 10.3 | 0.8, 1.3 |
| 6 | 55.7, 55.1 | 19.1, 17.6 | 31.3, 28.0 | 11.4, 9.8 | 36, 11 |
| 7 | 53.8, 53.3 | 17.7, 17.7 | 27.4, 27.9 | 9.4, 9.6 | 0.4, 0.2 |
| **Median** | **54.8, 54.3** | **18.2, 17.7** | **28.5, 28.0** | **9.9, 9.8** | |

Every run confirmed all 750,576 transactions, answered all 300,000 reads and passed the history check.

The medians show no cost. Pairs 2, 5 and 7, selected afterwards for their low vCPU wait, are within all three limits: CPU -1.3% to +1.1%, confirmation p99 -0.6 to +0.5 ms, read p99 -0.2 to +0.4 ms.
Pair 3 exceeds two limits (+6.5% and +1.7 ms), and pair 1 differs as much in the other direction. Over all seven pairs the CPU difference is -0.1%, with a 95% confidence interval of -3.6% to +3.4%,
so these runs alone do not exclude a cost just above 3%.

## False vetoes and proofs

A recheck used to settle only the disputed block and its descendants, so 30 vetoes sent newest first cost 465 executions. It now starts at the oldest unsettled ancestor: 30 executions in any order.
Account proofs used to drain the pipeline, which a check that requests them could not afford. They are now jobs on the primary's thread, released with the block that they prove.
