# One node's error hides a restore of the queue's store, or blocks the queue

**Found by** a model tester of the queue, in both languages. No release had it.

**Symptoms.**

- After a restore, a faulty node answers `history_unavailable`, and the correct one is `overloaded` or `catching_up` for 3 s. A forgotten id is paid again.
- A nonce is pruned on all nodes, and a faulty one answers `overloaded`, `not_found` or null. An intact queue pays nothing until that node is unlisted.

**Cause.** [The check](restored-queue-store.md) skipped a nonce if, and only if, the highest-ranked error of one pass was `history_unavailable`. No error has a proof, so one node could raise or lower that rank.

**Fix.** `retry_history_call` (Python: `retry_history_attempt`) decides from the errors of all nodes, and asks each even after a denial. A nonce is skipped only if a node lacks its history, and either each node that answers says so or `retry_timeout` has passed. A null counts as a reason to wait, because a correct node that lags sends one.
A node with a rate limit may supply only a part of a chunk in that time. So the check looks the others up again, until a pass finds none.

Rejected:

- Waiting for an `overloaded` node without a limit, as before. A faulty node gives the same answer, and then blocks all payments.
- Waiting for an unreachable node too. One validator that is down would add 15 s to each set of lookups of pruned nonces.

**Cost.** A node that answers with errors for the whole `retry_timeout` now counts as down, so a restore is missed if only that node has the history. Before, `overloaded` was an exception. Such a node delays each set of lookups with a pruned nonce by `retry_timeout`. A partly pruned chunk needs one more set: beside a frozen archive, a payment after 1,000 pruned nonces took 33 s instead of 25 s, in one run each.

**Tests.** `test_restore_is_found_on_a_briefly_unavailable_node`, `test_lookups_are_repeated_while_some_succeed` and `test_faulty_nodes_do_not_block_the_check_at_a_pruned_nonce`, with both languages' workers.
