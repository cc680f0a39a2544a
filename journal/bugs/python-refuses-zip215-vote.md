# One crafted vote made a valid confirmation fail in Python

**Found by** reading, and listed as a limit in the manual. Outcomes and fees now need proofs, so it would have let one validator block a Python wallet.

**Cause.** libsodium refuses signatures with a small-order component or a noncanonical point, which the chain's rule, ZIP-215, accepts.

**Fix.** After libsodium refuses one, `verify_signature` checks the cofactored equation with libsodium's group operations. That needs no new dependency, and costs nothing for ordinary votes.

**Test.** `python/tests/test_signatures.py`.
