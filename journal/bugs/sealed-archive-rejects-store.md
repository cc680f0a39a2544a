# A sealed archive rejected the whole history store

**Found by** a model tester of the operator's tools, and one of recorded histories.

**Symptom.** After a recovery that ended with uncertified blocks, every pruned height was `history_unavailable`.

**Cause.** The store had another fork at the last heights, and the archive compared only the highest one.

**Fix.** A sealed archive bisects for the highest height with equal results, and serves the store up to there. Every other node still takes a difference for another chain.

**Cost.** None.

**Test.** `an_ended_chain_serves_the_stored_blocks_below_its_fork`.
