# A restored volume made a validator list payments twice

- **Found by** a model tester of the operator's tools.
- **Symptom.** After a lost volume was partly backfilled and then put back from a copy, searches returned records twice, and statements failed.
- **Cause.** `History::open` accepted volumes with overlapping heights, and every other part assumes disjoint ones.
- **Fix.** The start compares a block id in the overlap. It renames a covered volume to `*.duplicate`, and otherwise ends the earlier one where the later begins, by one write of its manifest. It refuses if the ids differ, if none is readable in both, or if a trim would make it lose blocks.
- **Rejected.** Trimming the later volume: trimmed heights mean pruned ones to the retention and to the backfill.
- **Cost.** One index run is rebuilt.
- **Tests.** `crates/storage/tests/store/restored_volumes.rs`.
