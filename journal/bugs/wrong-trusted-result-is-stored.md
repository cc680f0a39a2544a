# A wrong `trusted_results` entry outlived its correction

- **Found by** a model tester of nodes, as a regression of [the derived checkpoints](upgraded-sealed-archive-lacks-checkpoints.md).
- **Symptom.** An operator pasted the wrong hash for a multiple of 256. After the correction and a restart, the sealed archive still refused the blocks below it.
- **Cause.** A link stored its anchor as a checkpoint even if its first step had failed, and checkpoints precede `trusted_results`. A gateway ran the same code on its `checkpoints`.
- **Fix.** A link stores nothing unless a stored result matches its anchor.
- **Cost.** None.
- **Test.** `a_wrong_trusted_result_is_not_stored_as_a_checkpoint`.
