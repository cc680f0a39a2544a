# A failure's code was unproven

- **Found by** a model tester of the clients' proofs. One validator changed `insufficient_funds` to `frozen`, and both libraries returned that.
- **Cause.** They fetched the proven receipt, but compared only which payments had failed.
- **Fix.** They compare the whole receipt, except the values of a later rules version.
- **Tests.** `failure_has_its_proven_code`, in Rust and Python.
