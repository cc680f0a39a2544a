# A revoked key's sponsorship locked its wallet out

**Found by** a model tester of the RPC server.

**Symptom.** A thief sponsored a transaction behind a nonce gap with the victim's whole balance. After the guardian replaced the key, every validator still refused the victim's payments and exits with `fee_unaffordable`.

**Cause.** Keys were checked again only for a wallet's next nonce, and a blocked sponsorship reserved its fee against everything.

**Fix.** When a confirmed block changes a wallet's key or trade key, the outbox drops what that wallet sends or sponsors with a key that it no longer has. A key change costs one fee, so these searches average at most 2,048 transactions per block.
A transaction can still be admitted just after the search, so blocked sponsorships also count only against other blocked transactions. That lets a sponsor's gap be filled too.

**Rejected.** An index by key would cost every admission time.

**Cost.** A sponsor's pending fees can reach twice its balance. The excess is limited like any unpaid transaction. Under a flood of key changes, a drop can be 64 blocks late.

**Tests.** `key_change_drops_what_the_revoked_key_signed_or_sponsored` and `blocked_sponsorships_reserve_no_funds_against_runnable_transactions` in `crates/mempool`.
