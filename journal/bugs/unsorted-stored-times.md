# Unsorted stored block times gave a wrong height

- **Found by** a model tester of the core.
- **Symptom.** On blocks that 0.3.0 dated under one wrong clock, `mesa balances --at` exported the balances of another time and exited with 0.
- **Cause.** `findHeight` bisects, so it returned any height at which the times cross the requested one. Stored times never change.
- **Fix.** A time has several crossings exactly if the times once fall across it. A storage thread therefore records the intervals of time that falls cover, and `findHeight` fails inside them. A healthy chain has none. A statement takes the crossing that the error names, because it checks each posting's time anyway.
- **Rejected.** A check of nearby blocks misses a time that a wrong clock passed smoothly. The highest and lowest time per range of heights grow with the chain. Returning the last crossing is wrong after a clock that was behind.
- **Cost.** One scan of the stored rows after the upgrade, during which `findHeight` is unavailable, and the new file `history/time-descents`. Falls in blocks that a node never stored stay unknown to it.
- **Tests.** `time_that_the_blocks_reach_twice_has_no_height`, which replaces the expected failure, and fails in a build whose `findHeight` ignores `find_repeated_times`; `descents_are_the_falls_of_the_computed_times`; `descents_of_stored_times_survive_a_restart`.
- **Regressions,** found by a model tester of this fix. A fall stayed on record after its blocks were pruned, which left `payout --since` no usable date; each interval now has its height. One damaged row failed every search; damaged heights are now skipped like missing ones until their repair. Tests: `a_pruned_descent_makes_no_time_ambiguous`, `a_damaged_row_fails_no_search_by_time_once_it_is_known`.
