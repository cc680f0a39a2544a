# An outage that ended with a catch-up misdated payments

**Found by** a model tester of the core.

**Symptom.** The ledger stopped until a lagging validator had caught up. Payments were then dated at the outage's start, 19 to 134 s before they were signed.

**Causes.** A validator took only a pause in the arrival of blocks for an [outage](outage-misdates-payments.md).

1. The lagging validator received its backlog throughout, so it saw none.
2. A backlog at its original pace looks like clocks that are behind. It corrected its clock to the old time, which then agreed with the block's.
3. It signed TIMEOUTs but no ACKs, so the others kept proposing. Those proposals hid the pause, or used up the limit of their suspensions.
4. After a disk loss, its own old blocks in the backlog used up its limit.

**Fix.**

1. Before it packs, a leader also looks for a gap of over 2 s among the median's estimates, between the block's time and its own clock.
2. A leader packs with a corrected clock only if a round trip supports the correction: the child of its last confirmed block was built after that block, so no delay can have lowered its timestamp.
3. The limit counts each height once.
4. A block is its own only if this process has just built it.

Starting a suspension at every jump between a timestamp and its parent's was rejected by reasoning: a forger could start one in each of its windows, and have its omissions excused. Sorted estimates have no gap that it can add.

**Cost.** A leader whose clock is over 2 s ahead leaves its first corrected window empty.

**Tests.** `an_outage_that_ends_with_a_catch_up_misdates_no_payment` (19,914 ms without the fix, and without its second part alone), `an_outage_with_proposals_misdates_no_payment` (5,140 ms) and `a_disk_that_is_replaced_during_an_outage_misdates_no_payment` (20 s).
`steadily_slow_blocks_and_a_forger_suspend_no_packing` and `a_leader_whose_clock_is_ahead_packs_after_one_window` limit the cost.
