# Old holds and fills were reported as absent

**Found by** the manual's own caveat, reproduced by a model tester of the known bugs. A model tester of the operator's tools found the case of a restored chain.

**Symptom.** After an upgrade to rules version 3, or a restore, `getHold` of a captured hold gave two nulls, which mean "never placed". `getFills` ended without the earlier fills.

**Cause.** Only blocks from rules version 3 on have index keys for fills and closed holds, and the lookups took a missing key for a missing record.

**Fix.** A hold's id is the nonce that placed it, so before two nulls the server looks up that nonce. If it placed the hold, or was consumed on a previous chain, the answer is `history_unavailable`.
A hold that was placed under version 3 and has no indexed ending is a contradiction. The last page of `getFills` is `history_unavailable` if the wallet's first transaction precedes version 3.

**Rejected.** An error for every null on an upgraded chain would also refuse true absences. Indexing the old blocks would give records instead of errors, but every lookup would be unavailable while each node rebuilds its whole index.

**Cost.** One more lookup for an absent hold. Old fills are only available by replaying the topic `fills`.

**Tests.** `crates/rpc/tests/server/absences.rs`.

**Regression.** A model tester of this fix found that `getFills` failed for every wallet with any transaction before version 3, and only after the client's 15 s of retries.
The server now reads up to 64 of those transactions, and the list is complete if there are no more and none is an order. A missing seat proves nothing, because an order can be funded from accounts.
The remaining errors carry `isPermanent`, which ends both clients' retries. The tests are `fills_are_complete_if_no_unindexed_transaction_is_an_order` and `python/tests/test_retries.py`.
