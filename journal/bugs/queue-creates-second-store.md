# The payment queue created a second store, and paid every id again

**Found by** model testers of outside services and of other systems' bug reports. An id was paid twice after `CREATE SCHEMA AUTHORIZATION`, with two roles, with a `search_path` that only Python's driver applied, and with a `host=... dbname=...` string, which became a local SQLite file.

**Cause.** `open` took any store that it could not see for a first use.

**Fix.** Only `create_store` creates one, and it fails if the store exists, so that nobody calls it at each start. A PostgreSQL worker stays in the schema in which it found the store, Rust applies `search_path`, and a second readable store of the wallet and chain is refused unless the URL selects one. A keyword string is refused without being repeated.

Rejected: creating the store while the wallet's nonce is 0, because two new workers with different stores both see that nonce. Refusing every second store in a database, because one schema per wallet is legitimate.

**Cost.** A program that sets up a new queue needs one more call.

**Test.** `test_store_is_created_only_on_request`, `test_another_schema_never_hides_the_store` and `test_store_of_release_0_4_0_resumes`, in `python/tests/test_queue_scenarios.py`, with both languages' workers.
