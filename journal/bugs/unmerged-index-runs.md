# An uneven load prevented index merges

**Found by** a model tester of storage.

**Symptom.** With a trickle of payments and periodic batches, each snapshot added a run. At 1,024 descriptors every validator exited, and could not start again.

**Cause.** Only 8 adjacent runs of which none had over a quarter of the entries were merged. Alternating large and small runs never qualify.

**Fix.** Above 32 runs in a volume, the 8 adjacent runs with the fewest entries are merged, whatever their sizes. Opening the history raises the soft descriptor limit, so a directory with too many runs opens and is merged.

**Cost.** Some entries are rewritten more often under an uneven load. The preferred rule is unchanged.

**Test.** `history::an_uneven_load_leaves_a_bounded_number_of_runs`.
