# An old archive "proved" that applied payments never applied

- **Found by** a model tester of the clients' proofs. On an ended chain without fees, the archive answered `getTransactionByNonce` with another wallet's atomic batch, without its bytes. Rust's `resolve_transactions` returned `Superseded`, which permits a second payment. Python was right.
- **Cause.** For several transactions, the client took the wallet and the nonce from the record, which the receipt's proof does not cover.
- **Fix.** The record needs its bytes, from which both are derived. Otherwise the next archive answers. `check_response` still accepts a record without bytes for this method, because a private node shows a payee such a batch.
- **Tests.** `archive_cannot_assign_a_nonce_to_another_transaction`.
