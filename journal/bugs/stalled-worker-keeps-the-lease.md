# A stalled worker kept the lease of the queue

**Found by** a model tester of the clients. The worker reached the store, but not its signer or its nodes, and a healthy one paid nothing in 100 s.

**Cause.** Renewal ignored progress.

**Fix.** A worker whose rounds have not advanced for five lease timeouts stops renewing, and reports that in `last_status`. It continues until another takes over, so a single worker with a slow signer is never interrupted, as it would be by releasing the lease. The timeout doubles after each takeover and follows the last round's duration, so that slow workers do not exchange the lease forever.

**Cost.** With several workers, the first round of a signer that takes over 10 s is signed more than once.

**Test.** `test_healthy_worker_replaces_one_whose_node_does_not_answer`, in `python/tests/test_queue_scenarios.py`, with both languages' workers. `test_slow_signers_do_not_exchange_the_lease_forever`.
