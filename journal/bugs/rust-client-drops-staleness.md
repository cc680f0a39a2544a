# A Rust program could not see that a validator is stale

- **Found by** a model that fixed the clients, by reading: `Response` has no `stale`, so a read with a minimum slot from a halted validator looked current.
- **Fix.** `read_with_staleness` of `Client` and `Connection` returns it. A new field would have broken every pattern that takes a `Response` apart.
- **Test.** `read_reports_that_its_validator_is_stale`, which needs the new method.
