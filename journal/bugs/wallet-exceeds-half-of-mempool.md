# One wallet held 5/8 of the mempool

**Found by** a model tester of the RPC server.

**Symptom.** A wallet that submitted blocked nonces first and runnable ones afterwards held 5,120 of 8,192 units.

**Cause.** Its blocked backlog was exempt for every runnable transaction.

**Fix.** A wallet stops at half, except for a next nonce without which nothing of it can run.

**Rejected.** Exempting only a transaction whose successor is pending still allows about 58%, with every second nonce blocked.

**Test.** `wallet_holds_at_most_half_of_the_capacity_in_any_order_of_nonces` in `crates/mempool`.
