# The promise checker took an expired grant for an applied one

**Found by** the [local final check](../final-check-local.md). `mesa check-promises --local 4 --gateways 2` failed on 9db51543 with "the audit did not start", after 8,702 `unauthorized_key` refusals.

**Cause.** The bug was in the checker's client, and the refusals were right. A `grant_trade_key` expired while the gateways were unavailable for 18 s. `resolve_transactions` filled its nonce with a `noop`, and reported that `noop` as an applied transaction. The writer then signed two trades without an expiry, with a key that was not granted, and retried them until the timeout.

**Fix.** `resolve_transactions` counts only the transactions that it was given.

**Test.** Each trade key round now starts with a grant that expires at once, so every run of the checker has the trigger. In the first run afterwards, 144 grants expired and 148 executed. There is no separate unit test.
