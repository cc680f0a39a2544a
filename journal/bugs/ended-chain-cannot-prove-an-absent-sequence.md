# An ended chain cannot prove that a trade sequence is absent (limit)

**Found by** reading [rules-version-5.md](../rules-version-5.md). Resolving a transaction with a wallet's first trade nonce fails without `--trust-node`, unless it revokes the wallet's last trade key. It gives no wrong answer.

**What is affected.** Without a sequence no trade key is granted, so only a `revoke_trade_key` can have that nonce. One that names another key would have failed, and cost only its fee. A trade that was signed before its grant applied is affected too.

**Why no short proof exists.** Sequences are appended in the order of their opening, and the wallet's record does not mark one. Any leaf that a proof omits can be this wallet's, so a proof of absence is the whole table.
A mark in the wallet's record needs a new rules version, and would not help a chain that has ended without it. A method that returns the whole table is possible, at 32 bytes per trader, and was not built. It would be a new, paged method of the archive and of two libraries. It would help only on a public archive, because a private one gives a wallet no proof at all and needs `--trust-node` anyway.

**Wrong guess.** This entry said that a private node must not reveal the table. Any token reads each wallet's trade nonce, so privacy is no obstacle.

**Test.** `an_unsent_first_revocation_resolves_after_a_recovery` shows both cases.

**Second reading.** A model tester agreed for proofs of the ended chain, and named two untried alternatives. The successor's `genesis.snapshot` has the whole table. And a sequence that the wallet opens on the successor, at an index beyond the old table's length, would prove the absence.

Neither was built, and both were judged only by reading. `genesis.snapshot` holds every balance, so only operators have it, and they can already pass `--trust-node` to their own sealed archive. The index needs a new transaction of the wallet's owner on the successor, whereas a resolution needs no key and sends nothing.
