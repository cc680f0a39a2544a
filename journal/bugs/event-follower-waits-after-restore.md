# `order events --follow` waited forever after a restore

- **Found by** a model tester of mixed releases and the operator's procedures.
- **Symptom.** The command printed one warning at the outage, and nothing once the successor chain was running.
- **Cause.** A regression of the fix that made it outlast outages: it retried every retryable error. `WrongChain` is one, because another listed validator may serve the chain.
- **Fix.** It fails with `WrongChain` or pruned history, which the subscription reports only after it has tried every validator for its whole retry timeout. Every other loop of the clients and commands that retries `WrongChain` has a deadline.
- **Cost.** A list of addresses that includes another chain's validator ends the command in an outage of all the others.
- **Tests.** `following_order_events_ends_on_another_chain` and `following_order_events_ends_at_pruned_history`. Both get the warning instead of the failure in a build with the earlier condition.
