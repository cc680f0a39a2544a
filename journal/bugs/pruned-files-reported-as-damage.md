# Pruned files were reported as damage

**Found by** a model tester of long runs.

**Symptom.** With a short retention, most validators logged a damaged log or index although no file had changed, and started a new log segment.

**Cause.** The scrub, or a read, still used a volume that a pruning had deleted. The scrub ignored the error, but the log reader and the run had already recorded it.

**Fix.** A pruning marks a volume and a segment before it deletes them, and a failed read checks that mark afterwards. Emptying the volume instead, as a trim does, also passed the tests, but would have failed every lookup that overlaps a pruning.

**Cost.** None.

**Test.** `a_pruning_during_the_scrub_is_no_damage`.
