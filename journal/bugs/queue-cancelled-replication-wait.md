# The queue sent a payment whose commit had not reached the synchronous standby

**Found by** a model tester of outside services. With the standby down, `pg_cancel_backend` ended the commits' waits. After the standby's promotion the id was paid again.

**Cause.** PostgreSQL reports such a commit as successful, with a warning, which both drivers ignore.

**Fix.** Any warning during a commit makes it fail, because the text is translated and the code is the generic one. The dispatcher then sends nothing. The next lease needs a commit without a warning, which replicates everything before it.

sqlx reports warnings only as `tracing` events, so Rust runs a commit under its own subscriber. Rejected: `pg_stat_replication`, which hides the positions from ordinary roles, and a second driver.

**Cost.** Once any subscriber has been set, `tracing` forwards events to `log` only with its feature `log-always`. A build that removes warnings from `tracing` does not compile.

**Test.** `test_nothing_is_sent_after_a_cancelled_replication_wait`, in `python/tests/test_queue_scenarios.py`, with both languages' workers.
