# A resumed queue sends an open transaction of a paid id

**Found by** a model tester of the queue, in both languages.

**Symptom.** A [paused lease holder](paused-lease-holder-hides-queue-restore.md) stores a round after a restore and ends. Its successor stops the queue before it sends that round. If `resume_store` follows within `transaction_lifetime`, an id in `paid_ids` is paid again, and its caller gets `OutcomeForgotten`.

**Cause.** `resume_store` rebound only the payment's row. The next dispatcher resolves every open transaction, which sends it.

**Fix.** Before its commit, `resume_store` cancels each open transaction that has one of `paid_ids` and can still execute. The next dispatcher records the exclusion, and unbinds only the payments that are still bound to that transaction, so the other ids of a batch are paid once.

- One call cancels all of them, because a `noop` for one could release another that a validator holds.
- It skips a transaction whose nonce is consumed or whose expiry slot has passed, so it needs no old history, and a repeated call sends nothing new.
- An interrupted call has not committed, so a stopped queue stays stopped.
- The new checkpoint is the nonce from before the cancellation, so the next dispatcher finds a forgotten transaction that a `noop` has released.

Refusing to resume until the transactions expire was not chosen, because every caller would need a retry loop.

**Limit.** A transaction that a validator already holds can execute before its cancellation, for example if another payer fills the gap below it. Step 1 of the manual excludes that.

**Cost.** One minimum fee per cancelled nonce. With several transactions or a gap, the call waits until they expire. After step 1, all have expired.

**Tests.** `test_open_transaction_of_a_forgotten_payment_is_never_sent`, with both languages' workers. Manual runs on SQLite and PostgreSQL also covered a batch with paid and unpaid ids, two paid ids with transactions that a validator holds, a gap, a killed call and a node without history.
