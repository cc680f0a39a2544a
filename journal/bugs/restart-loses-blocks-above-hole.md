# A restart gave up the blocks above a hole in a log

**Found by** reading an [earlier fix](restart-reverts-finalized-payment.md), and reproduced on restart points.

**Symptom.** One survivor lagged, and the other had a damaged block that the first one held. `apply` asked to empty the damaged directory, with the finalized blocks that only it had.

**Cause.** An export named only the blocks that its own disk could replay, and a replay dropped all but 64 blocks without a parent.

**Fix.** An export also has the headers above its last hole, and the plan links the headers of all exports. A replay notes the blocks that lack a parent; once a peer has supplied it, the validator replays them from its log, and logs them again in order.
Putting those blocks into the export would need no change to the replay, but a log can have gigabytes above its snapshot.

**Cost.** Restart point format 5. The blocks above a hole are logged twice. The other survivor must reach the hole.

**Tests.** `a_plan_joins_a_damaged_log_with_the_survivor_that_has_its_missing_block`, an expected failure before, and `a_lagging_survivor_fills_the_hole_of_the_only_log_with_the_later_blocks`, in which the earlier build's `apply` asks to empty the directory.
If no export reaches the hole, the log [is truncated](restart-empties-log-with-hole.md).
