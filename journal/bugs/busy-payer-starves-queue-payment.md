# A busy payer supersedes every round of a queued payment

**Closed.** [Payment ids](../payment-clients.md) replaced the code that this page describes, including what it calls open. `busy_payer_with_the_ids_of_the_rows_neither_repeats_nor_delays_them` tests the replacement.

**Found by** a model tester of the queue, in both languages. It is open.

**Symptom.** Another payer sends 300 transactions per second, and the worker has a round-trip time of 100 ms. The barrier executes, but one payment is superseded 44 times (Python: 25) in 90 s, and applies only once that payer stops. Meanwhile the checkpoint stands still, `last_error` is empty, and the store gains 63 superseded `noop`s per round. At 50 transactions per second, the payment applies. The host was heavily loaded.

**Cause.** An ordinary round has at most 63 `noop`s (`MAX_NOOP_EXPONENT`), and the other payer consumes more nonces than that before the round arrives. [The barrier's fix](busy-payer-starves-queue-barrier.md) gave the larger limit and the fresh nonce only to the barrier. The cause of the checkpoint's stop was not examined.

**Failed attempt.** In commit 35b71eb3, the count quadrupled from 63 up to 2,048, as the barrier's does. Such a round started only once no other was open, and read the nonce directly before it signed. Raising the constant alone would multiply the fees, because concurrent rounds raise their count together.
That helped at 600 transactions per second and a round-trip time of 100 ms: 2 payments in 70 s instead of none. It was undone, because a model tester of the queue found that the queue then stalled after the payer had stopped. These are the seconds from the payer's end to the outcome, with one run each, one validator and a heavily loaded host:

| Case | Up to 63 | Up to 2,048 |
| --- | --- | --- |
| Rust, about 1,900 transactions per second, round-trip time of 200 ms | 2.7 | over 300 |
| Python, a target of 1,500 per second, 200 ms | 27 | over 300 |
| Python, 100 per second, 20 ms per signature | 8 | 142 |

The `noop`s also emptied a fee account with 200 units, of which 134 remain with the lower limit. The causes, which another attempt must remove first:

- The stall timeout is twice the last round, but each round was four times as large. The lease then lapsed, so the worker proved every nonce of the other payer since the checkpoint.
- Python proves a wholly executed round with one round trip per transaction.
- The signing time grows with the count, and the nonce is read before it. So a slow signer never gets ahead.
- A superseded round is proven several times, and in Python one `overloaded` error restarts the proofs of the whole round.

The barrier's large rounds have these costs too. Give the queue its own wallet.

**Test.** `test_known_issue_busy_payer_supersedes_every_round_of_a_payment`, with both languages' workers.
