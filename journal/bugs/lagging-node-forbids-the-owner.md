# A private node that lagged answered a new wallet's owner with `forbidden`

**Found by** a model tester with the history check.

**Symptom.** A subscription to a new account could not resume on a gateway that lagged by 0.3 s. A stale gateway refused `getBalance` of that account in the same way. Clients do not retry `forbidden`.

**Cause.** Rights follow the node's confirmed state, which lacked the account or the key. The check preceded the wait for the cursor, and only absences were converted on a stale node.

**Fix.** Before `subscribe` answers `forbidden`, it waits for a read barrier and for its cursor, and checks again. A read checks its request after the wait for its cursor. On a stale node that refusal is `catching_up` or `halted`.

**Left unchanged.** A `forbidden` that depends on the answer, as for `getTransaction`, stays on a stale node. A draft's submitter relies on it to fall back to `submit`, also while the chain stalls.

**Cost.** A forbidden subscription takes a read barrier.

**Test.** `lagging_node_does_not_forbid_a_key_that_it_has_not_seen`.
