# A backup of a live history store could not serve old history

**Found by** a model tester of reports.

**Symptom.** After a restore, a payment that was pruned before the backup began was `history_unavailable`, although its objects were there.

**Cause.** A merge writes the root of old blocks into a new object. A copy in name order has the later catalog, but not that object.

**Fix.** After damage, a read finds the last catalog before that root by bisection, and uses its root, recursively. That also helps existing backups, and a merged root that is damaged later. The read-back before a pruning has no fallback, so a writer repairs what it still can. The manual gives the order of a copy.

**Cost.** The first failing read of a root takes a logarithmic number of catalog reads. The format is unchanged.

**Test.** `a_backup_that_lacks_the_roots_of_later_merges_serves_the_earlier_blocks`.
