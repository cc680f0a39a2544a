# A busy payer supersedes every round of a queued payment

**Found by** a model tester of the queue, in both languages. It is open.

**Symptom.** Another payer sends 300 transactions per second, and the worker has a round-trip time of 100 ms. The barrier executes, but one payment is superseded 44 times (Python: 25) in 90 s, and applies only once that payer stops. Meanwhile the checkpoint stands still, `last_error` is empty, and the store gains 63 superseded `noop`s per round. At 50 transactions per second, the payment applies. The host was heavily loaded.

**Cause.** An ordinary round has at most 63 `noop`s (`MAX_NOOP_EXPONENT`), and the other payer consumes more nonces than that before the round arrives. [The barrier's fix](busy-payer-starves-queue-barrier.md) gave the larger limit and the fresh nonce only to the barrier. The cause of the checkpoint's stop was not examined.

**Proposed fix, not tried.** Once a round with 63 `noop`s is wholly superseded, wait for the open rounds. Then send one round at a time as the barrier does: read the nonce directly before signing, and quadruple the `noop`s up to the batch limit, until a payment executes. Report such rounds in `last_error`.
Raising the constant alone would multiply the fees, because concurrent rounds raise their count together. Until then, give the queue its own wallet.

**Test.** `test_known_issue_busy_payer_supersedes_every_round_of_a_payment`, with both languages' workers.
