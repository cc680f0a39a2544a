# A paused Python worker locked a PostgreSQL queue

**Found by** a model tester of the clients, who paused it while it prepared a statement inside a transaction. No other worker could open the queue.

**Cause.** asyncpg ends a preparation with Flush and not Sync, so the server counts the session as active, and `idle_in_transaction_session_timeout` does not apply. sqlx sends Sync.

**Fix.** A commit prepares its statements before `BEGIN`, and the connection keeps them. `open` takes no lock any more.

**Test.** `test_no_statement_is_prepared_inside_a_transaction`.
