# A busy payer supersedes every round of a queued payment

**Found by** a model tester of the queue, in both languages.

**Symptom.** Another payer sends 300 transactions per second, and the worker has a round-trip time of 100 ms. The barrier executes, but one payment is superseded 44 times (Python: 25) in 90 s, and applies only once that payer stops. Meanwhile the checkpoint stands still, `last_error` is empty, and the store gains 63 superseded `noop`s per round. At 50 transactions per second, the payment applies. The host was heavily loaded.

**Cause.** An ordinary round had at most 63 `noop`s, and the other payer consumed more nonces than that before the round arrived. [The barrier's fix](busy-payer-starves-queue-barrier.md) gave the larger limit and the fresh nonce only to the barrier. The cause of the checkpoint's stop was not examined.

**Fix.** After a round with 63 `noop`s, the count quadruples up to 2,048, as the barrier's does. Such a round starts only once no other is open, and reads the nonce directly before it signs. Raising the limit alone would multiply the fees, because concurrent rounds raise their count together.
It cannot pay twice: a payment is still signed again only after the proof that its last transaction is excluded, and the dispatcher already adopted the chain's nonce after each superseded round.

**Cost.** Up to 2,048 minimum fees for one round, after eight superseded ones. New payments wait while the open rounds end. The tester's case with a real round-trip time was not repeated.

**Still open.** A payer that consumes over 2,048 nonces per signature and round trip supersedes every round, [as for the barrier](busy-payer-starves-queue-barrier.md).

**Test.** `test_payment_executes_beside_a_busy_payer`, with both languages' workers.
