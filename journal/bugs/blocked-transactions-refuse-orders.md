# Blocked transfers made an idle node refuse other wallets' orders

- **Found by** a model tester of storage, as a regression of [the capacity for orders with a discard cost](atomic-batches-fill-the-mempool.md).
- **Symptom.** 20 wallets left 65,535 transfers behind nonce gaps, which pay no fee. Of another wallet's 20 pipelined `fok` orders, 19 were `overloaded`.
- **Cause.** Such orders needed half of the capacity free, and blocked transactions may take that half.
- **Fix.** They need half of the capacity that is not blocked, and at least a quarter of the whole.
- **Rejected.** Subtracting the blocked transactions only from the occupancy would let the two halves fill the mempool.
- **Cost.** Beside blocked transactions, pipelined orders can raise the occupancy to three quarters. Wallets' first orders could already do that.
- **Tests.** `blocked_transactions_leave_capacity_to_entries_with_a_discard_cost`, `blocked_transactions_leave_capacity_to_orders_with_a_discard_cost`.
