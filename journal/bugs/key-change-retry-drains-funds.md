# A key change's retry drained the fee funds, or applied after a later revocation

**Found by** a model tester of the commands, in the fix of [the busy trade key](busy-trade-key.md). No release has it.

**Symptoms.**

1. After one burst of 400 quotes, `revoke-trade-key` skipped 800 nonces, spent the remaining 600 fees on `noop`s, and expired.
2. A killed `set-trade-key` installed its key after another machine's finalized revocation, when a payout reached its nonce.
3. After such a kill, the next command or `resolve` waited 30 s and paid 1,001 fees.

**Cause.** Every key change skipped nonces, from its first retry on, and regardless of the funds. A resolution consumed the nonce, and so the whole gap.

**Fix**, in both clients:

- The first retry takes the next nonce, which suffices once the key has stopped.
- Only a revocation skips nonces. `set_trade_key` and `rotate_key` follow it with the next nonce. An abandoned rotation could otherwise install a key that the user has discarded. The caller never gets the revocation's outcome for that of the new key, and `resolve` says that the key is not set.
- It skips at most half of the affordable fees, after a reserve of two, and is valid for 15 s plus 1 ms per skipped nonce.
- Resolving or cancelling a revocation behind a gap waits for its expiry, which the wallet's nonce proves. Other transactions keep their `noop`, because programs expect its receipt.
- `revoke-trade-key` neither waits for such a revocation nor refuses to repeat it. Dropping the repetition check for every revocation failed `every_signing_command_applies_once_after_an_interruption`.

**Cost.** Against a busy key, one more round, and one more fee for a new key. A sponsor needs funds for twice the skipped nonces, even if the trade key would consume them.

**What remains.** Until it expires, an abandoned revocation can remove a trade key that another machine sets, and supersede the transaction with its nonce. Only a ledger rule could bind it to one key. `test_known_issue_abandoned_revocation_keeps_a_later_trade_key` shows the removal.
No client can prevent it: the other machine cannot see a transaction that has not arrived, and `set_trade_key` succeeds whatever the current key is. Consuming the 16,384 nonces first would cost that many fees for every new key.
The rule would be an instruction that names the key to revoke, and fails for any other. It would still supersede one transaction.
A program that drops `execute_instruction` and keeps using that `Wallet` completes the revocation, with its `noop`s.

**Tests.** `trade_keys.rs` in the commands' tests and `python/tests/test_trade_keys.py`. The new cases fail with the previous binary and the previous Python client.

**Later.** Commit b2e7d89f ("Add trade nonces, freeze_wallet and client fields in rules version 5") ended the expected failure `known_issue_abandoned_revocation_keeps_a_later_trade_key`.
