# A repeated truncation deleted blocks that the exports held

**Found by** a model tester of the restart procedure.

**Symptom.** A log had a hole that another export filled, and a higher one that none did. A second `--truncate-log`, after a mistyped path for example, deleted the finalized payments between them. `apply` asked for nothing.

**Cause.** Each call removed one more hole, without knowing the other exports.

**Fix.** The option takes a slot, and keeps every block up to it. The refusal of `apply` names the highest slot that the exports together hold. My first version named the plan's certified slot and lost the same payments: an export has no certificates from between two holes, so that slot is too low.

**Cost.** The option's syntax changes; no release has it.

**Test.** `a_truncated_log_keeps_the_blocks_below_a_hole_that_no_other_export_reaches` repeats the command, and requires the last readable block below the hole. It failed with my first version. A fixed height failed in 3 of 176 runs, because the damaged batch can have earlier proposals too.
