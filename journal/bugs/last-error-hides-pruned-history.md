# One degraded validator failed commands that the others served

- **Found by** a model tester of the commands, on a pruning network.
- **Symptom.** With a partitioned validator, or one with a replaced disk, last in `--rpc`, a dated statement, a payout with `--since` and a capture failed every time.
- **Cause.** If every node fails, the clients returned the last error. Those commands act on "pruned", and got the last node's `timeout` instead.
- **Fix.** Retryable errors rank in this order: permanent, `overloaded`, pruned history, other unavailable history, the rest. My first version put pruned history first; a model tester showed that it hid a busy archive and a restored chain's permanent error.
- **Cost.** While the only archive lags, a payout takes a record for pruned, and refuses a row that it could have sent.
- **Tests.** `most_useful_error_is_reported_in_any_order_of_failing_nodes` in Rust and Python. Both failed before each version of the fix.
