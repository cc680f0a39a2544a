# After a log hole, a snapshot was installed too late or too early

- **Found by** a model tester of snapshot installation, in the [wait for the logged blocks](snapshot-discards-history.md) above a hole.
- **Symptoms.** In 5 of 8 runs, a validator with a hole and a slow executor replayed 20,000 blocks in 27 to 41 s, where a snapshot takes 2 to 7 s. In 1 of 8, a snapshot skipped the logged blocks above a hole that peers could fill.
- **Causes, by reading.** `DetachedBlocks::take_linkable` removed no finalized entry while the core was backlogged, so the awaited height followed the tip beyond the log's end.
  And the wait began only once the tip had crossed the hole, so a hole that peers were still filling counted as unfillable.
- **Fix.** The awaited height ends at the last logged block. Below that, a snapshot waits until the core has requested one five times without a new confirmed block. A timeout would also expire during a pause, or before a peer connects.
- **Limit.** A snapshot does not wait for a hole of over 30,000 blocks. Otherwise a validator that lost its snapshot file would replay the whole chain.
- **Cost.** Above an unfillable hole, a snapshot starts at least 4 s later. A peer that supplies the hole slowly prolongs the wait, if no other has those blocks.
- **Tests.** `a_snapshot_waits_for_no_block_beyond_the_log` and `a_snapshot_waits_for_a_hole_only_while_the_tip_advances` fail with the earlier rule. They test the awaited height, not the race on real processes.
- **On real processes.** One of four validators had a log up to height 2,535, with 1% or 50% of it overwritten, and lagged by 5,000 blocks. `SIGSTOP` left it 2 ms of every 52 ms. In one run per hole, the earlier build installed a snapshot at heights 259 and 260, and the fixed one at 2,677 and 2,657.
