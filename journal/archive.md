# Archives

A validator kept all history or lost it: 31 GB a day idle and about 1.2 TB a day at 50,000 tx/s, on every disk at once. With a retention, old statements and an audit
from the genesis were gone. Nothing could restart a network whose disks were all lost. [docs/archive.md](../docs/archive.md) describes the result.

## Following through the public API

| Option | Verdict |
| --- | --- |
| A non-voting peer on the validators' network | Rejected without a prototype. Mutual TLS admits only genesis keys, and an unlisted peer would share queues with consensus |
| `mesa audit`'s replay, with the auditor alone | Rejected. The chain store needs the primary's deltas, and proofs need its Merkle trees |
| `getRawBlocks`, the backfill's batch verification, then the guard (**kept**) | Every check already existed. The validator exports these parts as `node_parts` |

Blocks are verified against a confirmation **before** they are logged or executed. A lying source therefore costs one request, the guard sees no forks, and the log holds only
confirmed blocks. A block is synced before it is executed, so the finalized height in `getStatus` is also the durable height, and pruning needs no method of its own.
The price is that receipts are downloaded although execution produces them again.

The validator and the archive must never open each other's directory, because their proposal records differ. The archive's format marker is stored as the log's safety state, which a validator cannot decode.

## Freshness

A confirmation proves that a block is right, not that it is the latest. Block timestamps would need synchronized clocks, and trust the leaders'. The highest reported height lets one liar
block every read, and one validator's report lets it serve the past. The archive instead asks every validator, and counts one once the local chain has reached that validator's own report.
Over 1/3 of the stake includes an honest one. Finalized heights are requested only when a read waits, because each request costs the validator a quorum round.

**Wrong guess:** one threshold is enough. At the end of a catch-up the archive became `ready` on reports that were almost 2 s old, and a `mesa audit` that started then got `catching_up`.
It now becomes current only on reports that it reaches within a quarter of the timeout.

**Wrong guess:** an error for the whole call is the clearest refusal of a submission. The client cannot know that such a call had no effect, so `mesa transfer` retried for over a minute,
until it was killed. A refusal per transaction with a code that is not retryable ends it at once. A new error code was avoided, because released clients decode the names.

## Follow rate

One 32-core AMD EPYC VM with AVX-512 IFMA, over loopback, **shared with other work**, in the dev profile (opt-level 2). Four validators with `core_count=2`, an archive with `core_count=4`,
and `mesa bench --rpc ... --accounts 200000 --seconds 20` with the reference workload. A catch-up runs from an empty directory to the height at which the workload had ended, and includes the start.

| Workload | Load average | Lag while following, blocks: p50 / p90 / max | Samples not `ready` | Three catch-ups, tx/s | Archive CPU per transaction |
| --- | --- | --- | --- | --- | --- |
| 20,000 tx/s | 45 | 1 / 3 / 11 | 0 of 210 | 149,000; 263,000; 247,000 | 20 to 22 us |
| 20,000 tx/s | 80 to 130 | 102 / 140 / 233 | 122 of 184 | 33,700; 16,300; 23,300 | 21 to 22 us |
| 10,000 tx/s | about 120 | 4 / 115 / 138 | 27 of 187 | 18,600; 28,000; 23,300 | 36 to 45 us |

The last two rows precede the second threshold above. In them the archive got at most one core, and the validators' own confirmation p99 was 5 to 7 s. A transaction takes 295 B of disk.
A catch-up is only 200,000 or 400,000 transactions in 1,600 to 2,400 blocks. In the first row it used up to 5.6 cores, because `core_count` bounds only the pools.
Fetching, verifying and logging are serial, and took 0.63 s of CPU for 400,000 transactions, plus the round trips and syncs. Overlapping the pages is the next step.
No run on an idle machine, in a release build or with 40 validators exists yet.

The catch-up also exposed a false alarm in the check of served answers, which validators share: its window dropped a block between two accounts of one receipt, so it expected an empty history page.

## Pruning

The limit applies to deletion only. Applied to the retained range too, it would make every pruned block "missing" after a restart, until the first archive had answered.
An archive that does not answer counts as height 0 and not as its last report, because it may have lost its disk. One result hash is compared, since it covers all earlier blocks.

## Restoring

With every disk lost, nobody knows what the validators have signed. Quorums may have confirmed any number of blocks above the archive's last one, and clients may hold those confirmations.

| Option | Verdict |
| --- | --- |
| Resume the chain behind a fence, as R4 does | Rejected. No survivor bounds the signed windows, so the fence would be a guess from clocks. The archive also has no certificates |
| A successor chain with a new chain id (**kept**) | Every ACK, vote, block id and transaction is keyed by the chain id, so old signatures mean nothing, with no change to consensus. Lost transactions cannot be replayed behind their owners' backs either |

Even behind a correct fence, new blocks would reuse the lost heights. Two valid confirmations would then conflict, and a client that knows only the genesis could not tell which holds.

The costs are a new genesis for every client, and a history that is split over two chains. The genesis slot is fixed, so hold expiries and scheduled cancels are shifted. Nonces are kept, because hold ids derive from them.
The server took a consumed nonce without a record for a contradiction; it now compares it with the genesis state first.

## Addresses and validators after a restore

A successor has a new chain id, so it refused every address that customers held. Accepting any address with the old prefix would pay strangers: a wallet that was opened in a lost block gives its id to the next new customer.
The genesis `name` therefore lists each predecessor's prefix with its wallet count, and only lower ids are accepted. A new genesis field would have changed the chain id's encoding in three implementations.

The successor's validators are the latest scheduled set, even if it had not started: over 2/3 approved it, and the state does not have the earlier one.
