# After a recovery, the queue reported lost payments as applied, and paid ones as lost

**Found by** model testers of the operator's tools and of the clients. The recovery kept a cut-off leader's uncertified blocks, although other blocks had been finalized at those heights. By reading, a transaction that was superseded in the lost blocks could execute in the kept ones, while its payment ended as `PaymentAbandoned`.

**Cause.** The store took every height up to the last block as kept. It also deleted superseded and expired transactions, and the encodings of executed ones.

**Fix.** The store keeps every signed transaction, and for an excluded one a height that excludes it. The move to a successor proves the last confirmed height, and resolves on the archive every transaction that is open or ended above it. One commit then marks the outcomes above it as lost, records the kept executions, and binds their payments to them. Open transactions are included because a worker of the ended chain can still end them before that commit.

An excluded transaction has revision 0, which no query of 0.4.0 selects, so the schema's version stays 1 and both releases share a store.
For an outcome that 0.4.0 recorded, the nonce is unknown, so its absence rests on the archive's answer.
A transaction that 0.4.0 deleted cannot be attributed to a payment, which then falsely ended as lost or abandoned. So for a store that 0.4.0 has written, the move walks the wallet's nonces down to the last confirmed block, and [stops the queue](restored-queue-store.md) at an unknown transaction that had an effect. Another payer's transaction there stops it too.
That walk was first rejected, because its last record can be arbitrarily old. A pruned one ends it as well, if the archive has the unconfirmed blocks.

**Cost.** `open` on a successor needs the archive. The store grows by each transaction's encoding. Python reads one more proof per excluded transaction.

**Test.** `test_outcomes_follow_the_kept_fork`, in `python/tests/test_queue_scenarios.py`, with both languages' workers. It has a lost payment below the last height, one that both forks executed, and a superseded transaction that the kept fork executed.
