# An unresponsive store worker delayed a read by 35 s, and is not replaced

- **Found by** a model tester of storage, as a regression of [the worker process](hung-store-prevents-restart.md). It is partly fixed.
- **Symptom.** After the worker was paused, or killed during a hung write, a read of a pruned block failed after 35 s instead of 2 s. Later reads failed at once, although a new worker could have read the disk.
- **Cause.** The node had one reply timeout for all requests. It takes a worker for ended only when a write to its pipe fails, and a killed process keeps its pipes while one thread is uninterruptible.
- **Fix.** The node waits for the request's own timeout plus 5 s, so 7 s for a page.
- **Remains.** The worker is not replaced, and a write to its full pipe has no timeout. No fix was attempted: a replacement needs a bound on the processes that a hung disk keeps. The tester also saw that a worker inherits the priority of the thread that starts it, that its name is `exe`, and that the first read after its death can fail.
- **Tests.** `a_range_read_of_an_unresponsive_worker_has_the_shorter_timeout`. `known_issue_an_unresponsive_store_worker_is_not_replaced` is expected to fail.
