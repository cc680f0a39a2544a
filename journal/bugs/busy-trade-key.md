# A busy trade key prevented its revocation

**Found by** a model tester of the clients.

**Symptom.** While a program quoted with the trade key, `wallet revoke-trade-key` and `wallet rotate-key` applied in 0 of 10 attempts each.

**Cause.** Both keys share one nonce. A command signed the confirmed nonce once, which the program's pending transaction already had. A higher nonce would not have helped against a thief: the outbox kept the first transaction of a nonce, and a leader packed the first that it met.

**Fix**, without a ledger rule:

1. In the outbox, a key change drops another key's transactions that hold its nonce, capacity or funds. A drop is a documented non-final status. The drop after an unpaid fee spares it.
2. While the wallet's nonce advances, the origin sends the key change ahead of its turn, and again before the batch expires. In nonce order, it would trail a faster lane.
3. A leader packs a key change before any other entry with its nonce.
4. After a proven `superseded`, the commands and both clients sign again, twice as far ahead as the nonce has moved. The existing gap repair fills the rest. Every second retry takes the next nonce, which beats a key that sends in bursts. [Only a revocation skips nonces, within the fee funds](key-change-retry-drains-funds.md).

Only one copy can apply at any time, so it executes once.

**Rejected.** Copies for a range of nonces: after `set_trade_key`, the others stay valid, and could revoke a later key. Waiting for the expiry instead of filling the gap: a thief would stop just below the nonce.
A revocation without a nonce: every status and proof assumes that a transaction consumes one. Priority for every main-key transaction: leaders would look up a key for each received entry.

**Cost.** Up to two `noop` fees for each nonce that the trade key consumed during the attempts. Leaders read each received entry's tag. No format changes; a leader of 0.3.0 gives no priority.

**What remains.** Other main-key transactions, such as a withdrawal, are still superseded until the key stops or is revoked. So are drafts. A key that consumes over 16,384 nonces per confirmation outruns the retries, until its fee funds end: `known_issue_a_trade_key_outruns_its_revocation`.
A higher limit only moves that rate. The owner must be able to fill every skipped nonce before the expiry, in case the key stops just below, and an abandoned revocation stays valid for that long. Only a revocation without a nonce removes the race.

**Tests.** `crates/mempool/tests/mempool/key_changes.rs`, all of which failed before; `crates/cli/tests/wallet_commands/trade_keys.rs`, which fails without the retries; `python/tests/test_trade_keys.py`, which fails with the earlier client.

**Later.** Commit b2e7d89f ("Add trade nonces, freeze_wallet and client fields in rules version 5") ended the expected failure `known_issue_a_trade_key_outruns_its_revocation`.
