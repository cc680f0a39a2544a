# An unresponsive store worker delayed a read by 35 s, and was not replaced

- **Found by** a model tester of storage, as a regression of [the worker process](hung-store-prevents-restart.md).
- **Symptom.** After the worker was paused, or killed during a hung write, a read of a pruned block failed after 35 s instead of 2 s. Later reads failed at once, although a new worker could have read the disk. A write to its full pipe had no timeout, the first read after its death failed, it could run at the priority of a background thread, and its name was `exe`.
- **Cause.** The node had one reply timeout for all requests. It took a worker for ended only when a write to its pipe failed, and a killed process keeps its pipes while one thread is uninterruptible. Whichever thread made a request started the worker.
- **Fix.** The node waits for the request's own timeout plus 5 s, so 7 s for a page, and then kills the worker. The next request starts another, unless four killed ones have not ended. A request that the end of a worker interrupts is repeated once, except for a creation, which could conflict with itself. One thread writes to the pipe, and one of normal priority starts every worker.
  The units have `KillMode=process`, because systemd would wait for a hung worker before it restarts the node. That is known from its manual, and was not run.
- **Cost.** Two threads, and one more copy and thread switch per request. A pause of the node itself can kill a healthy worker. A worker that is paused when its node stops remains until it continues.
- **Tests.** `an_unresponsive_worker_is_replaced_after_the_timeout_of_a_range_read`, `a_read_is_repeated_once_if_its_worker_ends`, `the_killed_workers_that_have_not_ended_are_bounded`, `test_writer_replaces_a_killed_store_worker`.
