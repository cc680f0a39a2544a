# One payment blocked the others of the queue

**Found by** model testers of outside services and of open leads. `Müller` on a `SQL_ASCII` database blocked a Python worker, and `Dvořák` on `LATIN1` a Rust one. A hand-built, truncated instruction blocked every worker for good.

**Cause.** A failed insert was retried whole, and Python's JSON had Unicode escapes, which `SQL_ASCII` cannot decode. Python checked only an instruction's tag and length, and each dispatcher failed on the oldest row.

**Fix.** Python sends UTF-8. After a data exception, halving the batch isolates the id, whose call fails. Python checks the whole encoding, and both dispatchers end an already stored malformed payment with the code `malformed`. Requiring UTF8 was rejected, because existing stores must open.

**Test.** `test_id_that_the_database_cannot_store_fails_alone` and `test_store_of_release_0_4_0_resumes`, in `python/tests/test_queue_scenarios.py`, with both languages' workers. `test_malformed_instruction_is_refused`.
