# A cursor above the validator's height skipped records

**Found by** a model tester of the clients.

**Symptom.** Pages of `getHistory` and `findTransactions` held 15 of 35 payments and ended without an error, when the second page was read from a lagging validator or at a higher commitment.

**Cause.** The page was clamped to the context's height, so the records between that and the cursor were on no page.

**Fix.** A read that is newest first waits until its commitment has reached the cursor's height, and fails with the retryable `timeout` otherwise.

**Cost.** That wait.

**Test.** `cursor_above_the_context_skips_no_record` in `crates/rpc`.
