# With a slow signer, a cancelled caller let other payments expire

**Found by** a model tester of the clients. With a signer of 20 s, one of five callers in a batch was cancelled, and the three after it expired.

**Cause.** Its nonce stayed a gap, and the `noop` for it needed the same slow signer. Rust had the same logic.

**Fix.** The requests before the cancelled one get their transactions, and those after it are signed again with consecutive nonces. A longer allowance for the `noop` was rejected, because it fails once the signer takes longer than a transaction's lifetime.

**Cost.** One more call of the signer, instead of a `noop`.

**Test.** `test_caller_that_is_cancelled_in_a_shared_batch_takes_no_nonce` and `caller_that_is_cancelled_in_a_shared_batch_frees_its_nonce`. The Python test had asserted the gap.
