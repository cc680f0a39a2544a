# Recurring pauses kept blocks empty, and short ones misdated payments

**Found by** model testers of block times.

**Symptom.** With 100 ms slots, unequal stakes and a pause of 2.6 s every 8 s, payments waited for 25 to 68 s. When the suspension reached its limit, the next outage misdated payments by its whole length, even an hour.
A single pause of 1.9 s dated payments that much early.

**Cause.** Each pause restarted the [wait for the median](outage-misdates-payments.md), up to two windows. Pauses under 2 s started none.

**No rule avoids both waiting and misdating.** A block's time is a median of the last window's timestamps, each advanced by one slot per block. Half of them precede the block by half a window or more,
so with correct clocks the time lags by as much as that half window took beyond its slots. If every half window has a pause, every block lags by at least that pause: a leader must pack into such a block, or never pack.
Leaders cannot know the next pause in advance, and a formula that follows fewer headers would let fewer leaders set the time. So the fix bounds both.

**Fix.** A suspension that a second pause has prolonged to half a window plus 16 blocks tolerates a lag of 10 s instead of 1 s, until the median has passed the last pause. Its count of blocks stops there,
so a long outage still has its full wait. A pause counts from 1 s, which is the skew that uncorrected clocks may have anyway.

| Option | Why not |
| --- | --- |
| Never prolonging a suspension | By reasoning: an outage of an hour just after a short one would misdate payments by an hour |
| A limit on the lag alone | By reasoning: blocks that are steadily slower than slots would suspend packing again and again |
| Packing only entries that arrived before the block's time | By reading: batches expire after 32 slots and arrive again, so a leader does not know their age |
| Holding transactions at their origin for as long as the lag | By reasoning: the date would follow the submission, but lag the execution as before, and other origins' takers would overtake held cancels |
| The threshold of 1 s in an overlay too | Tried on the seeded chain with dead leaders, whose timeouts are such pauses: 391 of 400 blocks were empty, for up to 91 s |

**Cost.** A pause of 1 to 2 s now costs half a window of empty blocks. With the default timeout, that includes a leader's crash if slots are longer than about 125 ms.
Recurring pauses misdate payments by up to 10 s from block 81 of a window of 129 on, instead of without a bound from block 259 on.
In the reproduction, the longest wait fell from 38.4 to 13.2 s, and no other payment waited longer than its pause. Dates were at most 5.2 s early, as before (two runs, and one before, on an overloaded machine).
With 7 validators, whose window is 225, the first wait is 20.7 s: 128 blocks and three pauses.

**What remains.** Pauses under 1 s and slow blocks add up in the dates, by the argument above. In an overlay, so do pauses under 130 slots: `known_issue_a_short_gap_misdates_a_payment_in_an_overlay`.
With a window of 129 and a pause every 24 blocks, pauses of 600 ms misdate a payment by 2.0 s (`known_issue_short_pauses_accumulate_in_block_times`), those of 2.6 s by 8.0 s (`known_issue_recurring_pauses_misdate_a_payment`),
and those of 20 s by 60 s (`known_issue_long_recurring_pauses_misdate_a_payment_by_over_10_s`). One such pause alone misdates none by over 1 s.
Each restart of all validators begins a new count, because a start cannot tell a suspension's empty blocks from an idle chain's. An overloaded overlay that was restarted every 55 s had only empty blocks for 205 s:
`known_issue_recurring_restarts_of_all_validators_keep_blocks_empty`. Storing the count was not tried.

**Tests,** with their failures on the earlier code: `recurring_outages_prolong_a_suspension_by_a_bounded_number_of_blocks` (258 blocks), `a_long_outage_among_recurring_ones_misdates_no_payment_by_its_length` (an hour)
and `a_short_gap_misdates_no_payment_by_more_than_clocks_may_differ` (2,051 ms).
The seeded chains spent most of their time on computing the same median for each validator. Sharing it lowered one test's CPU time from 14.4 to 15.1 s to 9.7 to 11.2 s, in three runs each.

**Later.** Commit cec63b17 ("Date blocks by header timestamps that the ACK quorum checks") ended the expected failures `known_issue_a_short_gap_misdates_a_payment_in_an_overlay`, `known_issue_short_pauses_accumulate_in_block_times`, `known_issue_long_recurring_pauses_misdate_a_payment_by_over_10_s`, `known_issue_recurring_restarts_of_all_validators_keep_blocks_empty`.
