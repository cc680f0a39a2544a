# A customer of a remote sponsor could not resolve an expired draft

- **Found by** a model that fixed the clients' nonces.
- **Symptom.** `resolve_transaction` failed with `fee_unaffordable` for a wallet without fee funds.
- **Cause.** Only a `noop` proved that the draft did not execute, and it omits a sponsor whose key is on another machine.
- **Fix.** An account proof includes the owner's wallet record. If the `noop` is refused, a nonce that is unconsumed at the expiry slot is the proof. Returning a draft of the `noop`, the first plan, would have cost a fee and a round with the sponsor.
- **Cost.** Each account proof grows by 1.6 kB. Rust's `Resolution` has a new variant, and Python's `receipt` can be `None`. A validator of 0.3.0 leaves the refusal.
- **Test.** `customer_of_a_remote_sponsor_resolves_an_expired_draft` in both clients; both failed with `fee_unaffordable` before.
