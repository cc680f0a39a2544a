# The ledger hung after it resumed just above a snapshot

- **Found by** a model tester of the restart procedure.
- **Symptom.** The only log ended 13 blocks above its snapshot. After `apply --accept-slot`, blocks were certified, but none was confirmed again, and a second procedure was refused.
- **Cause.** A vote names the result of its root, 32 blocks below the confirmed one. A validator that starts from a snapshot knew no result below it, because the blocks that finalized the snapshot were assumed to exist.
- **Fix.** The core starts with the results of the sidecar's ancestors, which the snapshot's finality proves. There is no cost or format change.
- **Test.** `a_validator_on_a_snapshot_votes_for_a_root_below_it`, which got no vote before the fix.
