# The payment queue

This is the design of release 0.5.0. [Payment ids](payment-clients.md) replaced it.

Four workers on one wallet had 1,392 superseded transactions for 1,049 payments, and a search before each payment made 279 duplicates in 10,000.
The ledger keeps no idempotency keys, so a bank's payment id needs a store outside it.

## Why an id pays at most once

The store has one row per payment id, which holds the first instruction. A payment is either unbound or bound to one stored transaction. A stored transaction either has an outcome or has none yet. There is no other state.

1. A signed transaction leaves its process only after a durable commit has stored it and has changed each of its payments from unbound to bound. The commit fails as a whole if one payment is bound already. A process that cannot tell whether its commit succeeded sends nothing.
2. A payment becomes unbound again only on a finalized proof that its transaction has not executed and never will: another transaction consumed the nonce, the nonce was unconsumed at the expiry slot, or the chain ended first. That change names the transaction, so a late one cannot release a newer binding.
3. A transaction executes at most once, because of its nonce, and on one chain only, because the chain id is signed.

By 1 and 2, every transaction that was ever sent for a payment is its current binding or can never execute. By 3, the current binding pays at most once.
The argument uses no clock and no lease. A worker that resumes after any pause can send only a current binding or a dead transaction. Another payer on the wallet can only supersede, which is case 2.

The lease exists for throughput: one worker signs, so that the workers do not compete for nonces. Each write of the dispatcher also checks the lease in the same commit.
That matters for correctness once. After a disaster recovery, the commit that moves the store to the successor clears the lease, and a worker of the ended chain cannot take it again, so it cannot record an outcome from a lost block.
The same commit replaces the outcomes above the predecessor's last confirmed block with [those of the kept blocks](bugs/queue-outcomes-of-a-kept-fork.md).
Each payment also stores the chain of the worker that submitted it. A dispatcher that finds an unbound payment of another chain binds it to a final row without a transaction, and its callers get `PaymentAbandoned`.

The assumptions are that the store keeps its commits, or else that the queue [detects the loss](bugs/restored-queue-store.md), and that the blocks which a recovery keeps do not conflict with a finalized block. No client can do without the second: a fork could hold both a superseded transaction and its replacement. In every other case, the queue reports what the kept blocks did.

## Options

| Design | Why not |
| --- | --- |
| A leased channel wallet per worker | Every worker signs, so batches are 8 times smaller. Channels must be opened and their keys kept, the treasury cosigns anyway, and `place_hold` fails through a channel. It needs the same binding rule. Not built |
| No lease, with nonces assigned by the store | A worker that dies between assigning and sending blocks all later nonces, so the others need a timeout, which is a lease. Not built |
| The lease as the safety argument, with a timestamp | A pause between the check and the send pays twice. Not built |
| An outcome in each payment's row | A third write per payment. The outcome of a batch is one row, and a worker finds all of its outcomes by reading those rows |
| Outcomes at `confirmed` | A third state, for a confirmed block that a restart drops. Not built |
| Sending an unexecuted payment on the successor | The first version did. It pays a stranger if a lost block opened the payee's account and the successor assigns that id again |
| Abandoning payments in the commit that moves the store | It misses bound payments, and the late insert of a paused worker. Not built |
| Paying a lost payment again automatically | The id of an account that was opened in a lost block can become someone else's, and the bank may have compensated the payee already |

## Measurements

`measure_queue` ran with 8 workers in one process, against 4 local validators with `core_count=2`, in the dev profile. Everything shared 14 cores of a 32-core host whose load average was over 140, so the figures are noisy. Latencies are in ms, to the finalized outcome.

| Path | 1,000/s for 4 s, three alternating runs, p50 | p99 | 20,000/s offered for 8 s, one run |
| --- | --- | --- | --- |
| No queue, no proofs | 370, 367, 360 | 425, 416, 422 | Not run |
| PostgreSQL 15 | 381, 376, 369 | 487, 448, 489 | It kept up: p50 527, p99 905 |
| SQLite | 481, 453, 470 | 656, 600, 694 | 9,856/s |

That missed the target of 20 ms added to p99. We blamed the fsyncs, which was mostly wrong.

### The limit on open rounds

A payment waits for three commits (insert, binding, outcome), two polls of 2 ms, the round interval of 4 ms and one proof. On an idle host that is 8 to 12 ms.
The tail had another cause. A round stays open until it is finalized, which takes 330 ms, and only 32 could be open. So 32 rounds started within about 150 ms, and later payments waited for the first to end. Python had 16 rounds of 8 ms.
Now 256 can be open (128 in Python), and a separate limit keeps the open payments at the earlier maximum.

For these runs, SQLite's insert also had no fsync (5240ac39), because eight workers held the one write lock during it. That was [reverted](#inserts-without-an-fsync).

`experiments/queue_time.sh` ran release builds on an idle 32-core AMD EPYC, with 8 workers and 4 validators over loopback. These are p50 / p99 in ms, of three alternating runs of 6 s:

| Path | Before | After |
| --- | --- | --- |
| No queue, 1,000/s | 332 / 339, 332 / 339, 333 / 340 | 332 / 339, 332 / 340, 332 / 340 |
| PostgreSQL, 1,000/s | 349 / 474, 348 / 485, 349 / 473 | 342 / 353, 344 / 360, 343 / 355 |
| SQLite, 1,000/s | 352 / 422, 351 / 425, 353 / 390 | 340 / 350, 341 / 351, 340 / 350 |
| PostgreSQL, 25,000/s | 405 / 599, one run | 395 / 577, 416 / 611, 392 / 549 |
| SQLite, 25,000/s | 431 / 608, one run | 386 / 490, 393 / 507, 383 / 475 |

PostgreSQL's gain is that of the rounds alone. SQLite's two changes were not timed separately. The earlier 9,856/s was the loaded host: the old code also kept up with 25,000/s here.
Fewer statements per commit and notifications in place of the polls could save about 3 ms, and were not built.

### Inserts without an fsync

The binding's commit syncs the same log before anything is sent, so a power loss could neither pay twice nor lose an outcome. But `TermsChanged` reports a stored payment, and could rest on a row that was not durable. After a power loss, the refused terms could then be paid under that id.
The change was also a gain from less durability alone, and its size was never measured, so every insert has its fsync again.

With the fsync, a dev build of `measure_queue` and 4 validators shared 8 cores of a Xeon whose load average was 110. At 1,000/s, p50 / p99 were 369 / 445, 376 / 452 and 373 / 452 ms, against 334 / 345, 334 / 346 and 335 / 348 without a queue. At 25,000/s, p99 was 1,023, 973 and 1,230 ms.

### With the fsync, on an idle host

`.ci/with-postgres run experiments/queue_time.sh MESA MEASURE_QUEUE 17000 1000:6 20000:8` ran release builds of 5806ce1f and 1b5f1f55 alternately, on an idle 32-core AMD EPYC without AVX-512 IFMA. Both builds sync every insert. These are p50 / p99 in ms:

| Path | 5806ce1f | 1b5f1f55 | Added to the p99 by 1b5f1f55 |
| --- | --- | --- | --- |
| No queue, 1,000/s | 332 / 340, 332 / 340, 332 / 339 | 331 / 338, 332 / 339, 332 / 338 | |
| PostgreSQL, 1,000/s | 347 / 497, 349 / 482, 347 / 488 | 340 / 349, 342 / 353, 341 / 352 | 11, 14, 14 |
| SQLite, 1,000/s | 350 / 441, 349 / 456, 351 / 423 | 344 / 361, 344 / 362, 342 / 358 | **23, 23**, 20 |
| PostgreSQL, 20,000/s | 386 / 516, 385 / 524, 386 / 556 | 382 / 536, 391 / 560, 384 / 531 | |
| SQLite, 20,000/s | 412 / 561, 409 / 536, 418 / 562 | 428 / 603, 411 / 553, 425 / 573 | |

**SQLite misses the target of 20 ms in two runs of three.** The limit on open rounds alone reduced its added p99 from between 84 and 116 ms. Without the fsync it had added 10 or 11 ms, so the fsync costs about 10 ms, although those runs were on another host.

Both stores keep up with 20,000/s. The program prints 18,900 to 19,146/s for both builds, because its elapsed time includes the 0.4 s until the last payment is finalized. At that rate the new build is no faster, and its median p99 is 12 ms higher with either store, which is less than the spread of the runs.

## Other payers

A payer that sends one payment after another almost always has the next nonce pending, so a single transaction of the queue would rarely win it. A round that repeats a payment for the second time therefore starts with `noop`s, about twice as many each time.
The gain of this has not been measured by itself.

## Faults

With `MESA_TEST_PAYMENT_COUNT=1000000` and PostgreSQL, eight worker processes paid 1,000,000 ids, each offered twice, in 88 s, while workers, validators and the database were killed and paused. The ledger had each id once, in the transaction that every worker reported.
With the final schema and the changes above, it passed again on a loaded host: in 114 s with PostgreSQL, and in 84 s with SQLite, which has no server to kill.
