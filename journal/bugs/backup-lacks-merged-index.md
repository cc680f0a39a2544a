# A backup that copies the catalogs last can lose lookups by id

**Found by** a model tester of storage.

**Symptom.** After the restore, `getBlock` served early blocks, but `getTransaction` of their payments failed with `history_unavailable`.

**Cause.** An index merge committed during the backup, so the newest catalog names an index that the backup lacks. Its segment also covers missing blocks, so it cannot be rebuilt.

**Open.** No fix was tried, and there is no test. Index reads could use earlier catalogs, as block reads do. The manual's order of copying avoids it.
