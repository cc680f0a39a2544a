# One paused validator slowed an archive's refill

**Found by** a model tester of the [fix for unlinked blocks](archive-takes-unlinked-blocks.md), which caused it.

**Symptom.** A refill of 8,000 pruned blocks took 36 to 180 s instead of 12 s.

**Cause.** Each probe of a pruned height waited 500 ms for the paused validator, whose answer could prove nothing. It also cost 4 to 5 s at each of its turns as a source of blocks or headers.

**Fix.** A probe that needs a proof ends once the validators that have not denied the block hold at most 1/3 of the stake.
After a timeout, a source's turns fail at once until a background request gets an answer. A fixed backoff would also delay the only holder of a block after one slow page.

**Cost.** None. The first turn of a paused validator still times out.

**Test.** `a_proof_is_possible_only_while_over_a_third_of_the_stake_has_not_denied_the_block` checks only the condition. `a_paused_source_times_out_once_and_is_used_again_when_it_responds` covers the turns; it first failed because a handshake times out before a request does. No test measures the duration.
