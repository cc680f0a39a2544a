# A restored store pays the forgotten payments again

**Found by** a model's reading of the manual, which states the limit. **It is open**, and the queue alone cannot fix it.

## Why no queue can both pay and not pay again

Take a backup, and two histories after it. In the first, the queue pays the id A. In the second, it pays the id B with the same instruction. Restore the backup, start new workers, and submit A.
The stores are equal. The ledgers are equal too, apart from random salts, because a transaction has no payment id: the reference is the caller's, and up to 255 payments share one salt of 32 bits.
So the queue acts alike in both, although it must pay in the second and must not in the first.
Only an idempotency key per payment that the ledger checks separates them. That is a new rules version. A search for a key in the history does not suffice, because nodes prune, and a forgotten transaction can still be pending.

## Why it cannot reliably stop either

A queue could refuse all work once it finds that its store has forgotten something. None of these designs was built:

| Evidence | Why not |
| --- | --- |
| A consumed nonce that the store does not know | Other programs may pay from the wallet, so it would stop plain use |
| A mark of the queue in the salt | Transactions of 0.4.0 have none. It needs every transaction of the wallet since the backup, which nodes prune. Rounds are pipelined, so a forgotten transaction can execute after the check, behind a new one that has the same payment |
| A revision below one that the worker has seen | A new worker has seen none, and a restore usually restarts them. After a failover, another worker can raise the revision and pay first |

Each would detect some restores, and would then need an operator's override after which the forgotten ids are paid again as before.

**Test.** `test_known_issue_restored_store_pays_again` is expected to fail.
