# Wrong receipts below every snapshot are not recomputed (open)

- **Found by** a model that added the check of stored receipts.
- **Symptom.** If an earlier build stored wrong receipts on every validator and published snapshots above them, their block is refused and the validators stay `repairing`.
- **Cause.** Only a replay recomputes receipts, and it starts at a snapshot.
- **Not fixed.** Receipts depend on the state before their block, which no snapshot has, so it needs a replay from the genesis beside the running validator. A pruned one lacks those blocks. An archive that follows from the genesis computes the right receipts.
- **Test.** `known_issue_wrong_receipts_below_every_snapshot_are_not_recomputed`, on the store.
