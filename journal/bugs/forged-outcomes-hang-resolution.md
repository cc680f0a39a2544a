# Forged outcomes made a resolution loop without end

- **Found by** a model tester of the clients' proofs. The nearest validator forwarded nothing, and reported each submission as applied. The queue's worker kept its lease.
- **Cause.** Each reported `noop` counted as progress, which skipped the deadline, and nothing moved the client to another node.
- **Fix.** A report counts only if the proven nonce has passed it. Otherwise the deadline applies, and the reporting node gets no submission for 60 s.
- **Tests.** `resolution_leaves_a_node_that_forges_outcomes`, in Rust and Python.
