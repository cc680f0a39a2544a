# `--follow` exited on pruned history while a node with that history was unavailable

**Found by** a model tester of clients, once, under failovers. A proxy test repeats it.

**Symptom.** `mesa export postings --follow` exited with `history_unavailable` if only a pruning gateway answered for the length of the client's retries. `mesa order events --follow` did the same. No row was lost.

**Cause.** Of several nodes' errors, the client returns the most informative one, which is pruned history. The commands took it for the answer of every node.

**Fix.** If another node failed with a transport error or another retryable one, the Rust client names that failure in the error, and sets its `retry_after_ms`. The commands exit only on `is_history_gap`, which excludes such an error.

The subscriptions of the three libraries do not have this mistake. They ask every node until `retry_timeout`, and then return an error that is marked as retryable.

**Rejected.** Ranking the outage first would hide pruned history from the callers that act on it. Probing each node after the error can test another block than the one that failed, and so never exit.

**Cost.** If a listed node never returns and the others have pruned the block, `--follow` waits with a warning instead of exiting.

**Test.** `followers_wait_for_an_unavailable_node_while_another_has_pruned_the_history`.
