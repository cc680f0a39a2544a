# After a failover, a read omitted the client's own payment

- **Found by** a model tester of the clients. The gateway that reported an outcome died, the next lagged by 100 ms, and a `confirmed` read showed the old balance.
- **Cause.** The client remembered only which node had reported the latest outcome.
- **Fix.** It also remembers the slot. A confirmed read that returns an earlier one is repeated with that `minContextSlot`.
- **Rejected:** sending the slot with every read, because a stale node answers a read that has one. The slot is unproven, so it is kept for only 10 s, or one false report would stop all reads. A node that lags longer is stale.
- **Tests.** `confirmed_read_of_a_lagging_node_includes_the_latest_outcome`, in Rust and Python.
