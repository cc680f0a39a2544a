# A replayed nonce hides a restore of the queue's store

**Found by** a model tester of the libraries, in both languages. A model's reading found the variant without another payer.

**Symptom.** After a restore, one faulty node of four replays an old, genuine state proof while the worker starts. The forgotten ids are paid again.

**Cause.** [The check](restored-queue-store.md) ended at one node's nonce, and then proved only the nonces at which the queue was superseded. If another payer had that nonce, the wallet adopted the current one and passed the forgotten ones. If the first round had more transactions than the node hid, its last ones executed before any proof.

**Fix.** Each lease has a barrier: its first executed transaction. No node can replay the proof of a transaction with a new salt, so every earlier transaction of the wallet has a lower nonce. The worker proves all of those before it sends anything else.
The first attempt is one transaction with payments, which is sent only after each lower nonce is checked. If it is superseded, [growing rounds](busy-payer-starves-queue-barrier.md) of `noop`s follow until one executes.
The checkpoint passes no nonce without a proof before the barrier. So a worker that finds more unchecked nonces than one chunk of proofs sends a `noop` as its barrier, even if it is idle.

Rejected:

- Checking at least up to the wallet's initial nonce. That was the first fix, and covered one replayed proof only.
- Proving all skipped nonces before each round. A busy payer supersedes every round during its proofs.
- `noop`s only after a superseded first round, which this entry had called sound. It misses the variant with several transactions.
- A `noop` at the start of every lease. It is simpler, but an idle worker would supersede other payers, and a worker that fails after it would pay two fees per second.

**Cost.** Until the first transaction of a lease is finalized, which takes about 330 ms, all other payments wait. `measure_queue` has no warm-up, so expect that wait in the p99 of a short run. It was not measured. A lease needs one more proof of the nonce, and a `noop` if another payer has sent since the lease began or has left a long backlog. Later rounds have no new I/O.

**Tests.** `test_replayed_nonce_does_not_hide_a_restore`, with both variants and both languages' workers.

A model's second reading compared the tests that this fix changed. The two former expected failures are stricter, because they now require the stop and the exact amount. `test_restored_store_stops_until_it_is_resumed` still requires one exact id, that of the first forgotten transaction, which may now be a `noop`.
The replay test no longer blocks the periodic check, which first runs after 5 s. On a host that slow, that check could hide a missing barrier in the variant with another payer.
