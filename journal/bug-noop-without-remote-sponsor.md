# A customer of a remote sponsor cannot resolve an expired draft (open)

- **Found by** a model that fixed the clients' nonces.
- **Symptom.** `resolve_transaction` fails with `fee_unaffordable` for a wallet without fee funds.
- **Cause.** Only a `noop` proves that the draft did not execute, and it omits a sponsor whose key is on another machine.
- **Not fixed.** Resolution would have to return a draft of the `noop`, which is a new interface in both clients.
- **Test.** `known_issue_customer_of_a_remote_sponsor_cannot_resolve_an_expired_draft`, in Rust.
