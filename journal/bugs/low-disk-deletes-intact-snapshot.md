# Low disk space deleted the only intact snapshot

**Found by** a model tester of earlier testers' leads.

**Symptom.** One bit of the newest snapshot changed, and the disk fell below its reserve. The validator deleted the older snapshot with its blocks, and could not restart.

**Cause.** The removal checked only the header and the sidecar of the snapshot that remained.

**Fix.** The auditor verifies that snapshot first, outside the snapshot lock. A damaged one is withdrawn and replaced. A start skips the check, because it has just loaded the file.

**Cost.** One more verification per snapshot while the disk is below its reserve, which delays the removal by that time.

**Test.** `low_disk_space_keeps_the_older_snapshot_if_the_newest_is_damaged`.
