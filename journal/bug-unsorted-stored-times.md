# Unsorted stored block times give a wrong height (open)

- **Found by** a model tester of the core.
- **Symptom.** On blocks that 0.3.0 dated under one wrong clock, `mesa balances --at` exports the balances of another time and exits with 0.
- **Cause.** `findHeight` bisects, so it returns any height at which the times cross the requested one.
- **Not fixed.** Stored times never change. A check of nearby blocks would miss a distant crossing, so detection needs an index of every block's time. `--height` is not affected.
- **Test.** `known_issue_unsorted_block_times_give_a_wrong_height_without_an_error`, on `findHeight`.
