# A restart refused a hole that another export filled

**Found by** a model tester of the operator's tools.

**Symptom.** With over 16,384 blocks above a hole in a log, `apply` reported that no export had the missing block, although one did. Its remedy lost every block above the hole, and with two such logs the whole chain.

**Cause.** An export had only the newest 16,384 headers above the log's last hole, which did not reach the other export. It also omitted the blocks between two holes, which may fill a hole of another log.

**Fix.** Such an export has the header of every logged block above its certificate, up to the 2^20 that a start keeps track of. For the same reason, `--truncate-log` [keeps the blocks above a hole that another export fills](repeated-truncation-deletes-held-blocks.md).

**Cost.** A log with a hole gives a larger export: about 8 MB for 30,000 blocks.

**Tests.** `a_plan_joins_logs_whose_holes_alternate_or_precede_many_blocks`, which gets `AheadOfPlan` with the earlier export, and `a_truncated_log_keeps_the_blocks_below_a_hole_that_no_other_export_reaches`, whose log now has a second hole.
