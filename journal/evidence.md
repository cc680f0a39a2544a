# Evidence and the naming of faulty validators

## Problem

With `inject-fault equivocate` on one of four validators for 15 s, the others logged nothing, and only `mesa_rollbacks_total` moved. With `wrong-hash` the log said "another validator".
`mesa status` did not name a dead peer. The disk alert came 4 hours before the disk was full, and existed only in Prometheus.

## What counts as a proof

A proof is two signed statements of one slot. One pure function, `find_conflict`, decides whether they conflict, for the collector and for `mesa evidence` alike.
It compares statements, never signatures, and the file's readable summary is recomputed from the signed part.

| Pair | A proof? | Why |
| --- | --- | --- |
| Two headers of one leader; ACKs of two blocks | Yes | P1 and A1, which R1 and R3 keep across restarts and lost disks |
| Two certificates of different blocks | Yes, against each common signer | This is what names the culprits of a `conflicting_certificate` halt |
| Votes for two results of one block | Yes | Execution is deterministic. Votes are not persisted, so a restart signs them again, with the same bytes |
| A vote or veto, and a confirmation of another result | Yes | The confirmation has a correct signer while under 2/3 of stake is faulty |
| **Votes for two blocks of one slot** | **No** | The obvious rule, and wrong. V2 votes for every certified block, so 1/3 of stake that acks twice could make correct validators sign this pair, exactly when blame matters |
| A veto with the confirmed result | No | A correct validator sends it after a scheduler race. It is shown as `vetoing`, an observation |

One exception remains. R4 acks the restart block without A1, and validators that lost their disks may have signed above the survivors' certificate. A proof from the slots around such a restart shows nothing.
Closing that needs a restart counter in every signed statement, which is a new rules version. The manual says so.

## Where to detect

| Option | Outcome |
| --- | --- |
| In the core's aggregators | Rejected. They drop a statement at its quorum, and ignore a refuted dissenter without verifying it. The model checker would also copy the new state |
| A collector that verifies on the consensus thread | Rejected before it was built: 13 dissenters on one block would stall the thread for 13 BLS verifications, about a slot |
| A thread that receives every message | Rejected: a queue operation and a wake-up per message on the fault-free path |
| **A collector in the replica that only compares, and a thread that verifies** | Chosen. It has no input to consensus, and the simulator runs it |

The collector keeps each peer's own shares for 48 slots on either side of the current one. While a slot's claims agree, an insertion is one comparison and one copy.
A fault-free network verifies, sends and writes nothing more.

Collector time per slot, with 40 validators that each send an ACK, a vote and a certificate. It is the median of 2,000 slots in a loop, in the dev profile, at a load average near 100.

| Traffic | First version | With one certificate per peer and slot |
| --- | --- | --- |
| Fault-free | 8.7 and 8.9 us | 7.2 and 6.8 us |
| 13 peers also send 8 forged certificates each | 6.4 and 6.0 ms | 0.35 and 0.34 ms |

The first version was a denial of service: the collector runs before the core's verification budget, and each pair of certificates cost an intersection of signer sets. Only the measurement showed it.

Reports are limited to one per offense and pair of senders in a minute. A limit per accused validator would let a forger hide a real offense; a limit per pair lets it hide only its own.

## Storage

The directory is the only state: one file per validator and offense, so at most five per validator, and the first proof is never replaced. Monitoring lists it once a second.
That makes the condition survive restarts without an index, and gives operators a way to acknowledge it without a new command.

Proofs are not gossiped. That needs a new peer message and its own budget, and one honest holder suffices. With `equivocate`, only the peers that get both blocks hold a proof; the alert aggregates over all validators.

## Disk growth

The estimate compares the most free space in each half of the last 6 hours. A least-squares slope over a short range, as in the earlier alert, follows the 0.9 GB snapshot that is being written.
The maximum ignores any temporary file. A jump, such as another program's large file, counts as growth for up to 6 hours, which errs toward warning.
[idle-growth.md](idle-growth.md) has what fills the disk.

## Tests

Every simulator run verifies every conflict that any process finds, Byzantine ones included, and fails if it names an honest validator.
Unit tests flip a bit in each byte of each kind of proof, and list the pairs that a correct validator does sign. `cli/tests/evidence.rs` runs the faults on real processes.
