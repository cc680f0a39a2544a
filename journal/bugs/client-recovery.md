# Calls and subscriptions of the clients did not recover

**Found by** model testers of the clients and of network faults.

| How it showed | Cause | Fix |
| --- | --- | --- |
| A subscription that was polled with a timeout went silent for good | The silence timeout and a reconnection lived in the cancelled call | The wait is a task that outlives the call. A stored future was rejected: while nobody polls it, it would hold the shared connection's lock |
| In an outage, the k-th payment failed after k times `retry_timeout`, and the rest were paid late | Each waited for the lock of the slot read, and then retried by itself | Waiters share the failure, so each ends within 1.5 times `retry_timeout` |
| A subscription stayed on a validator that lacked its topic | `invalid_params` and `method_not_found` ended the race | The other addresses are tried, and a subscription that has worked retries |
| Behind a load balancer, a client stayed with a validator that was cut off | Only a transport error closed a connection | A connection that is 5 s old is replaced after an error of a stale validator, or a submission without progress |
| A name whose first address drops packets was unreachable | One timeout covered a sequential connect | The next address starts after 250 ms |
| With `trusted_set` and no `chain_id`, Rust read from another chain | A connection from before the chain was chosen stayed in use | `connect` keeps only the winner's |

**Cost.** One task per notification. A request with a wrong parameter goes to every address before it fails.

**Tests.** `failover::recovery` in `wallet_commands`, `python/tests/test_recovery.py`, and `address_that_drops_packets_does_not_hide_the_next`.
