# One validator's `not_found` stopped the queue

- **Found by** a model tester of the clients' proofs. The first of four validators denied each receipt's proof, and the queue repeated its call there.
- **Cause.** An error that is not retryable ended a call without a failover, although nothing proves it.
- **Fix.** After such an error, a verified read asks all listed nodes at once, and moves to the first that supplies a proof. Otherwise it returns the first error.
- **Rejected:** treating the denial as retryable. A lagging node's timeout would then outrank a true `not_found`, and delay it by the retry timeout. **Cost:** a true denial takes one more request to each node, and about 1.3 s if one is frozen.
- **Tests.** `verified_reads_ask_other_nodes_after_a_denial`, in Rust and Python.
