# A backup that copies the catalogs last lost lookups by id

**Found by** a model tester of storage.

**Symptom.** After the restore, `getBlock` served early blocks, but `getTransaction` of their payments failed with `history_unavailable`.

**Cause.** An index merge committed during the backup, so the newest catalog names an index that the backup lacks. Its segment also covers missing blocks, so it cannot be rebuilt.

A writer also found a lost index only in a merge or in a lookup of its own. A validator makes no lookups, and a gateway's cache hid the loss.

**Fix.** A rebuild that meets a damaged block commits the index of the blocks before it. Each minute a writer requests one byte of 16 packs of every index, in rotation, and expires its cached index pages.

**Rejected.** Reading the indexes of earlier catalogs, which the merge may have removed before the backup reached them.

**Cost.** Those requests, and a writing gateway reads its index pages again each minute. Without a writer the lookups still fail, and so do those of the blocks between a damaged one and the end of its segment.

**Tests.** `a_writer_indexes_the_blocks_of_a_backup_that_lacks_a_merged_index_and_its_last_blocks`, `a_writer_rebuilds_an_index_whose_pages_it_has_cached`.
