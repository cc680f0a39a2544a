# A key change revoked the trade key, set no key, and reported no effect

**Found by** a model tester of key changes, in the fix of [the draining retry](key-change-retry-drains-funds.md). No release has it.

**Symptom.** The main key paid once before each of three attempts of `set-trade-key` or `rotate-key`. The revocation applied, the new key was superseded, and the result was `Superseded` or "transaction had no effect". The wallet had no trade key.

**Cause.** The retries stop if the wallet has no trade key, and remembered their own revocation for only one attempt. Both clients also returned the earlier `Superseded` if the revocation's outcome was unknown.

**Fix**, in both clients and the commands. After its revocation, a key change retries at the next nonce, up to 32 times in all.
If the new key is not set, and the revocation was not superseded, the clients return `KeyChangeIncomplete`. The commands name a revocation that applied or is unproven. An unknown outcome of the new key stays `OutcomeUnknown`, with a note, so that the caller can resolve it.

**Cost.** One more error type, and so one more variant of Rust's `ClientError`.

**Tests.** `key_change_sets_the_new_key_after_its_revocation_or_reports_the_revocation`, which fails with the previous binary, and three tests in `python/tests/test_trade_keys.py`, which fail with the previous Python client.
