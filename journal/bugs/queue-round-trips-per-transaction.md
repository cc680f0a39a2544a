# A backlog stopped the queue if PostgreSQL was in another site

**Found by** a model tester of the clients. With 1,020 waiting settlements and a round trip of 16 ms, nothing was sent in 141 s.

**Cause.** A round's commit had two statements per transaction, exceeded the timeout of 30 s, and was repeated with the same payments. Recording outcomes had the same form.

**Fix.** Each statement takes all of its rows as one JSON array, so a commit has at most four.

**Test.** `test_round_needs_no_statement_per_transaction`, in `python/tests/test_queue_scenarios.py`, with both languages' workers.
