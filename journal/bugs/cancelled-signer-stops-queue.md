# A cancelled request of a signer stopped a Python queue

**Found by** a model tester of open leads. `sign_messages` raised `CancelledError` once, and no worker paid again.

**Cause.** Only an `Exception` became a `SignerError`. The dispatcher's task group ignored its cancelled child, and kept renewing the lease.

**Fix.** A `CancelledError` is a `SignerError` unless the calling task is being cancelled.

**Test.** `test_cancelled_request_of_a_signer_is_its_error`.
