# Lost blocks made a new gateway refuse up to 4,095 intact ones

- **Found by** a model tester of nodes, as a regression of [the links](store-forges-records.md).
- **Symptom.** A store of 0.4.0 had lost heights 3,901 to 4,000. A new gateway answered `history_unavailable` for 113 of 148 sampled payments, and a gateway of the earlier build for 3. Below a gap of 1,001 to 2,000, a new gateway refused 1 to 2,000.
- **Cause.** A link needed every result from the next checkpoint down, and peers share only every 4,096th. Neither a gap nor a store of 0.4.0 has copies of the lost results.
- **Fix.** Where a link meets a lost block, a binary search finds the last intact one below it, and the link starts again at the last confirmation up to there. The gateway must be current, and the confirmation's set must have the keys and stakes of the current one, which it trusts for live blocks anyway. The header must have that height, because a vote names none. A poll finds the end of an incomplete backup in the same way.
- **Wrong guess.** The first draft also started again after a block with another result. That is evidence of another chain and no loss: a second run of one genesis has valid confirmations, and would have been served.
- **Cost.** A read below a loss takes about 12 more heads for the search, up to 128 for the confirmation, and one signature check. The derived checkpoints are kept.
- **What no fix covers.** The blocks between the last confirmation and the loss, blocks of retired keys, and an ended chain, which has no current set. In each case nothing that the node trusts covers the block, so it [looks like a forgery](backup-without-last-volume-serves-nothing.md). `trusted_results` ends the refusal.
- **Tests.** `a_confirmation_of_the_current_set_links_the_blocks_below_lost_ones`, and on real processes `test_new_gateway_serves_the_blocks_below_a_lost_volume`. No test moves a genuine block to another height.
- **Second reader**, a model, from the code. The three cases hold. The second includes a mere change of stakes, rightly: a current member's vote alone proves no confirmation. Two remarks, of which the second was not run:
  - If the search ended in a run of intact blocks that lies between two losses and has no confirmation, `find_confirmed_anchor` gave up, although a lower run had one. That is fixed: it searches again below the run, in at most 16 runs, each for one more binary search. Without that, `intact_blocks_without_a_confirmation_between_two_losses_hide_no_lower_block` had blocks 1 and 2 refused.
  - The check for another result helps only if the block at the anchor is readable. If it is lost, or the store ends below it, any chain that the current keys have confirmed is served: a second run of one genesis, or blocks that an earlier release's `recover apply` abandoned. Both need over 1/3 of the stake to have signed two chains.
