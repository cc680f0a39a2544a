# Pruning stops on a disk that fits only one full snapshot

- **Found by** a model that read the code.
- **Symptom.** The node writes diffs instead of a second full snapshot, and prunes no block above the full one until its disk is full.
- **Cause.** Pruning ends at the lowest snapshot, and a full one is removed only after its successor is durable.
- **Failed attempt.** With only one full snapshot, pruning ended at the newest diff. That passes the test below, which ends after three diffs, but only delays the end: in a run of 40 snapshots, each after the 32nd diff was skipped, and pruning stayed at height 987 of 1,200. It also removes safety. A damaged diff then leaves no snapshot that the remaining blocks follow, and peers download only the full snapshot, whose next blocks are gone. So it was dropped.
- **Considered, but not built.** Deleting the only snapshot first loses the pruned chain if all validators lose power. A fix must fold the diffs into the full file in place, with a redo record, although its tables move as they grow.
- **Fix.** [Segments](../segments.md) replace full snapshots and diffs, and are rotated one at a time. If even one segment does not fit, pruning follows the second newest snapshot, so that it can free the space.
- **Test.** `pruning_continues_on_a_disk_that_fits_only_one_generation`.
