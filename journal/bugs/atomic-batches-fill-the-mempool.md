# One client's atomic batches filled a gateway's table and a validator's mempool

**Found by** a model tester with the history check, as a regression of the [discard budget](failing-orders-delay-payments.md).

**Symptom.** One connection sent 9,000 atomic batches with an order each second, 60 per wallet. Blocks took 3,400. After 23 s the table was full, and over half of another client's transfers were `overloaded`.

**Cause.** The budget made these entries drain more slowly than one client may send them, and each wallet stayed small enough for the reserve of small senders.

**Fix.** Validators and gateways admit an entry with a discard cost only while half of the capacity is free, or a quarter if its wallet has no earlier one pending.

**Cost.** While runnable transactions fill half of the capacity, a wallet can have only one such entry pending, and the rest is `overloaded`. Counting blocked ones too was [a bug](blocked-transactions-refuse-orders.md).

**Tests.** `entries_with_a_discard_cost_leave_capacity_to_payments`, `orders_with_a_discard_cost_leave_capacity_to_payments`.
