# A restored store pays the forgotten payments again

**Found by** a model's reading of the manual, which states the limit.

## Why no queue can both pay and not pay again

Take a backup, and two histories after it. In the first, the queue pays the id A. In the second, it pays the id B with the same instruction. Restore the backup, start new workers, and submit A.
The stores are equal. The ledgers are equal too, apart from random salts, because a transaction has no payment id: the reference is the caller's, and up to 255 payments share one salt of 32 bits.
So the queue acts alike in both, although it must pay in the second and must not in the first.
Only an idempotency key per payment that the ledger checks separates them. That is a new rules version. A search for a key in the history does not suffice, because nodes prune, and a forgotten transaction can still be pending.

## Fix: stop after a restore

This entry first dismissed a stop, because no detection is perfect. A model's second reading refuted that: the usual restore is detectable, and a stop lets the operator reconcile before anything is paid twice.

Each store has a random marker, which all its transactions declare as a read, and a checkpoint: the nonce below which it has each of them that executed. A restore rolls the checkpoint back with the rest.

| Check | Case |
| --- | --- |
| A new dispatcher proves each nonce from the checkpoint on, and looks up those with the marker | A restore with new workers, also across a disaster recovery, which lowers the checkpoint to the last kept nonce |
| Each binding commits only if the store still has the worker's previous one. Otherwise the worker ends that transaction, and repeats the first check | A failover that loses a transaction of the running worker, whose lease the replica still has |
| A transaction that supersedes one of the queue is looked up too | A second copy of the store, such as the old primary |

The stop is stored, so every worker fails its calls. `resume_store` ends it, and takes the ids that were paid. Without that list it would pay the ids that callers had submitted again before the stop.
The checkpoint is a row of `mesa_transactions` that no query of 0.4.0 selects. A new table would need the privilege to create one, and a new schema version would stop the old workers.

Rejected:

- A mark in some bits of the salt. Another program's random salt would match it, and two queues of one wallet would stop each other.
- One salt for all transactions of a store. It was the first version, and [lost a payment](queue-restore-check-regressions.md).
- Waiting for an archive if a nonce is pruned. It [stalled plain use](queue-restore-check-regressions.md).
- Proving every foreign nonce during a lease. A busy payer would outrun the proofs. After one transaction lifetime, and at most 10 s and one chunk of proofs more, the lease holder proves one chunk every 5 s and skips the rest, because only it signs for the store.
- Stopping when the revision falls. An idle queue would stop for a lost renewal, and a restore usually restarts the workers.
- Waiting one transaction lifetime at each takeover, which would make a takeover last 30 s instead of 2 s.

**Remaining limits.** No check sees a forgotten transaction that is still pending when its signer has gone, a pruned one, one of 0.4.0, or one from a store whose backup has no checkpoint yet. The third finds a forgotten transaction only if it supersedes one of the queue. A skipped nonce is never checked again, because the checkpoint passes it. Two copies that run together can each pay before one is superseded. A [replayed nonce](replayed-nonce-hides-queue-restore.md) and a [paused lease holder](paused-lease-holder-hides-queue-restore.md) needed fixes of their own.

A pending transaction can have any nonce of its signer's open rounds, and a faulty node can withhold it until it expires. Until it executes, the store and the ledger equal those after an ordinary takeover. Only the wait of one lifetime, or `noop`s for all 4,096 possible nonces, would exclude it.
A model's second reading confirmed this against `checkpoint.rs`. The barrier consumes only its own round's nonces, and a later forgotten transaction is found only once it has executed. Rotating the wallet's key would also void them, but needs a new key on every worker. It found no small fix, and the manual's first step after a restore is that wait.

**Cost.** One more statement per recorded round, one proof of the nonce per takeover and per 5 s, and two lookups per superseded transaction. A new dispatcher needs two or three lookups for each transaction that others sent while no worker ran. Each transaction has 5 more bytes. A foreign transaction has the marker with a probability of 2^-32. The speed was not measured again.

**Tests.** `python/tests/test_queue_restores.py`, with both languages' workers, on SQLite and PostgreSQL. With each of the Rust worker's three checks disabled in turn, its tests failed. `test_queue_faults.py` repeats a payment and a restore behind a validator that alters each outer field of its proofs and outcomes.
