# A restored store pays the forgotten payments again

**Found by** a model's reading of the manual, which states the limit. **It is open**, with two fixes still to try.

## Why no queue can both pay and not pay again

Take a backup, and two histories after it. In the first, the queue pays the id A. In the second, it pays the id B with the same instruction. Restore the backup, start new workers, and submit A.
The stores are equal. The ledgers are equal too, apart from random salts, because a transaction has no payment id: the reference is the caller's, and up to 255 payments share one salt of 32 bits.
So the queue acts alike in both, although it must pay in the second and must not in the first.
Only an idempotency key per payment that the ledger checks separates them. That is a new rules version. A search for a key in the history does not suffice, because nodes prune, and a forgotten transaction can still be pending.

## Still to try: stop after a restore

A queue can refuse all work once it finds that its store has forgotten a transaction. This entry first dismissed that, because no detection is perfect. A model's second reading refuted the argument: the usual restore is detectable, and a stop lets the operator reconcile before anything is paid twice. Neither design was built.

| Design | Gap or cost |
| --- | --- |
| Mark the queue's salts. On taking the lease, read the wallet's transactions above the store's highest nonce, and stop at a marked one that the store lacks | Pruned history must stop the queue too. Pending transactions need a wait of one transaction lifetime. Those of 0.4.0 have no mark |
| An option that only this queue pays from the wallet, so that any unknown consumed nonce stops it | It cannot be the default, because other programs may pay from the wallet |

A revision below one that the worker has seen is not enough, because a restore usually restarts the workers.

**Test.** `test_known_issue_restored_store_pays_again` is expected to fail.
