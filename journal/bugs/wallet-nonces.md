# A `Wallet` lost track of its nonces

**Found by** a model tester of the clients, and by a review of the fixes it suggested.

- Concurrent refusals left a growing gap, which blocked unpaid exits, burned a top-up on `noop`s, or stopped the wallet. With a lifetime below 2 s, any gap was permanent. So was one false `getWallet` nonce.
- After a restart, the nonces of resubmitted payments were assigned again. A payment that was being stored got a `noop` after 2 s.
- Cancelling two payments paid the second, and an expired `noop` was reported as an invalid proof.

**Cause.** The wallet kept a counter and a set of nonces, but not the transactions. It could return over only the last nonce, and knew nothing of cancellations.

**Fix.** The tracker holds each live transaction with its expiry and state, and the next nonce is derived from them. Signing first reads the chain if something has expired. No `noop` goes below a cancelled transaction that can still apply, or to a nonce that is being submitted or stored. An expired `noop` is signed again.

Returning over trailing free nonces is not enough: while tasks overlap, some transaction is always live above the gap. Signing therefore waits while there is such a gap; the new transaction would have waited behind it anyway. Assigning the gap's nonces instead would break the order of signing. Returning whenever nothing is being submitted would reuse the nonces of stored payments.

Nothing tells an abandoned transaction from one that is being stored. Waiting for its expiry would let the later ones expire too, so it is protected for 10 s or a third of its lifetime. After that it may be `Superseded`, which is true and proven.
That superseded a payment which a program only held back, for example for an approval. We first judged it unavoidable, but the two cases do differ: a program that holds a payment back still has the object. So the nonce now stays protected while any reference to the transaction exists (a shared `Bytes` in Rust, a weak reference in Python), until 6 s before it would expire anyway. Those 6 s let the later ones apply. Sending it instead of a `noop` could pay what a crashed caller never recorded.
The tests are `payment_that_is_held_back_keeps_its_nonce` and `test_unsent_payment_keeps_its_nonce_until_it_is_dropped`.

**Cost.** Transactions behind an abandoned one wait 10 s instead of 2 s, or 24 s if the program keeps it and does not cancel it. Signing waits for at most half a lifetime.
Nonces are strictly ordered, so every second of that wait is one in which the held-back payment can still apply. Returning to 10 s would supersede it again. A program that gives up on it cancels or drops it.

**Tests.** Seeded models in `crates/client/src/nonces/tests.rs` and `python/tests/test_nonce_model.py`; `failover::nonces` and `python/tests/test_nonces.py` on a validator.

**Regression,** found by a model tester of this fix. After an `Expired` outcome, a Python `Wallet` could sign one consumed nonce permanently, so every payment was `Superseded`.
`replace_state` raised the first unconsumed nonce before the removal that starts there, so a confirmed submission that had not yet returned stayed live. It now only lowers that nonce. Rust removes every lower entry, and was correct.
The random operations do not reach this state, so both models have `refresh_after_an_expiry_removes_a_consumed_submission`. The Rust model also asserts again, as the tests that it replaced did, that a refused last nonce is assigned next, and the exact list of gaps.
