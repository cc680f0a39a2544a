# Block times ran ahead of correct clocks

- **Found by** a model tester of the core.
- **Symptom.** With unequal link delays and slots of 30 to 100 ms, block times led the real time by up to 3.1 s, although every clock was right.
- **Cause.** A leader raised each timestamp to its parent's block time, and the median adds a slot per block to it. When blocks are a few percent faster than slots, that feedback outruns the clocks.
- **Fix.** A leader raises its timestamp only while the block time stands still. The time is the highest median of a window, and raised timestamps take over the median in half of one, so it still cannot fall.
  Raising by only a few slots was rejected, because a skew of a second would then make times fall again.
- **Cost.** None.
- **Test.** `fast_blocks_do_not_move_block_times_ahead_without_bound`, which showed a lead of 3,318 ms without the fix.
