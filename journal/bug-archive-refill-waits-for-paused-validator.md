# One paused validator slowed an archive's refill

**Found by** a model tester of the [fix for unlinked blocks](bug-archive-takes-unlinked-blocks.md), which caused it.

**Symptom.** A refill of 8,000 pruned blocks took 36 to 180 s instead of 12 s.

**Cause.** Each probe of a pruned height waited 500 ms for the paused validator, whose answer could prove nothing.

**Fix.** A probe that needs a proof ends once the validators that have not denied the block hold at most 1/3 of the stake.

**Cost.** None.

**Test.** `a_proof_is_possible_only_while_over_a_third_of_the_stake_has_not_denied_the_block` checks only the condition. No test measures the duration.
