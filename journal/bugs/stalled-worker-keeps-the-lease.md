# A stalled worker kept the lease of the queue

**Found by** a model tester of the clients. The worker reached the store, but not its signer or its nodes, and a healthy one paid nothing in 100 s.

**Cause.** Renewal ignored progress.

**Fix.** A worker whose rounds have not advanced for five lease timeouts stops renewing, and reports that in `last_status`. It continues until another takes over, so a single worker with a slow signer is never interrupted, as it would be by releasing the lease. The timeout doubles after each takeover and follows the last round's duration, so that slow workers do not exchange the lease forever.

Another model tester restarted the healthy worker six times. The stalled one took the free lease each time and kept it twice as long, without a limit. The timeout now doubles only if the store still has a `last_error` when the worker takes the lease again. A recorded outcome or a closed queue clears that, and resets the timeout. A limit on the timeout was rejected, because slower signers would exchange the lease forever. A worker that releases the lease with an error still causes one doubling.

**Cost.** With several workers, the first round of a signer that takes over 10 s is signed more than once.

**Test.** `test_healthy_worker_replaces_one_whose_node_does_not_answer`, in `python/tests/test_queue_scenarios.py`, with both languages' workers. `test_slow_signers_do_not_exchange_the_lease_forever`. `test_stall_timeout_is_reset_after_another_worker_pays` and `timeout_doubles_only_while_no_worker_records_an_outcome`.
