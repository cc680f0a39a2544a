# A restarted gateway that is a writer served nothing of an older copy of the store

**Found by** a model tester of recent fixes.

**Symptom.** Every pruned height was `history_unavailable` until the operator accepted the rollback. A gateway that is no writer served the same copy.

**Cause.** The rollback check ended the poll before the catalog was linked for reads.

**Fix.** A node that serves reads links the catalog first. The poll still fails before any read-back, and every write still has the check.

**Cost.** None.

**Test.** `a_restarted_writer_serves_an_older_copy_before_the_rollback_is_accepted`.
