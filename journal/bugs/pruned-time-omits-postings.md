# The pruned block time could be too low, or damaged for good

**Found by** reading, and reproduced by a model tester of the known bugs.

**Symptom.** A dated statement omitted a misdated posting and exited with 0 if a state sync had skipped its block, or if `pruned-time` had been deleted.
Deleting it was the only remedy once it was damaged.

**Cause.** The file did not say which heights it covered, and a missing one meant 0.

**Fix.** `pruned-range` holds the time and the height up to which this node has seen every block. Beyond that the time is unknown, and the statement fails. `pruned-time` remains as a second copy while it is complete, and either restores the other.
A file that 0.3.0 wrote after a state sync cannot be told from a complete one, and is trusted.

**Cost.** A pruning validator that synced past blocks it never stored serves no dated statements until its operator copies `pruned-range` from another. Peers cannot prove the times of blocks that they have deleted.

**Directories that `772eec4` or `cac4a66` pruned** have neither file, and no local fix exists. Those builds deleted the headers and kept only hashes that depend on them.
Take two chains whose pruned blocks have different times, one with a posting that wrong clocks dated into the requested period. Their directories cannot be told apart without inverting a hash,
so any time that is derived from them makes one statement incomplete. Assuming 0, as 0.3.0 does, or the time of the first stored block, is this very bug. The refusal is therefore the right answer,
and the remedy needs the deleted data: an archive, or another validator's `pruned-range`. The expected failure that demanded a time is now `the_pruned_time_is_unknown_if_an_early_build_pruned_the_directory`.

**Tests.** `retention::the_pruned_time_is_unknown_if_a_state_sync_skipped_blocks` and `history::the_highest_pruned_block_time_survives_a_restart`.
