# One degraded validator failed commands that the others served

- **Found by** a model tester of the commands, on a pruning network.
- **Symptom.** With a partitioned validator, or one with a replaced disk, last in `--rpc`, a dated statement, a payout with `--since` and a capture failed every time.
- **Cause.** If every node fails, the clients returned the last error. Those commands act on "pruned", and got the last node's `timeout` instead.
- **Fix.** Among retryable errors, pruned history ranks first, and other unavailable history next. There is no cost.
- **Tests.** `pruned_history_is_reported_in_any_order_of_failing_nodes` in Rust and Python. Both failed before the fix.
