# Damaged rows that began below the retention were never repaired

**Found by** a model tester of storage.

**Symptom.** After its oldest `rows` file was lost, a pruning validator stayed `repairing` for hours, and downloaded the same blocks in a loop.

**Cause.** A row needs its first receipt ordinal, which came only from the preceding row. Below the retention, nothing repairs that row.

**Fix.** The ordinal can also come from the next valid row or the end of the volume, so such a range is fetched downward, about one batch at a time.
Fetching from the start of the volume fails if the peers have pruned it, and dropping the volume deletes intact blocks. Invented ordinals would make the index runs report transactions as absent.

**Cost.** A downward repair has one batch in flight instead of four.

**Test.** `retention::damaged_rows_that_begin_below_the_retention_are_repaired_above_it`.
