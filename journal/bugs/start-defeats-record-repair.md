# One start defeats the repair of a changed log byte (`recover export` is deleted)

- **Found by** a model tester of that repair.
- **Symptom.** One bit changes in a proposal's record of the only surviving log, and the validator starts once before `recover export`. The export corrects nothing, and the remedies gave up 50 to 175 finalized payments. Without the start, none is lost.
- **Cause.** A start cuts the history's rows back to the durable height, and `BlockLog::correct_proposals` finds records only through those rows.
- **Fix.** Commit 44ff3f45 deleted that procedure. Its replacement, the disaster recovery, reads the damaged record without those rows.
- **Test.** `the_history_fills_a_hole_of_the_log_even_after_a_start_has_cut_its_rows`.
