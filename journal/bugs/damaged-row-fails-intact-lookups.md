# A damaged row failed lookups of intact blocks

**Found by** a model tester of storage.

**Symptom.** With the middle rows of a volume zeroed, every lookup in it failed with `history_unavailable`.

**Cause.** The binary search from a receipt ordinal to its row failed on the first invalid row that it read.

**Fix.** It continues from the first valid row after the damage, and fails only if the ordinal lies in the damaged range.

**Cost.** None.

**Test.** `retention::damaged_rows_fail_only_the_lookups_of_their_blocks`.
