# Payments after an outage were dated at its start

**Found by** the author of the block times, and reproduced by model testers of the commands and of the known bugs.

**Symptom.** A payment that applied just after an outage of 20 s was dated 20 s earlier. It appeared on the wrong statement or on none, and `payout --since` missed it.

**Cause.** The median passes a gap only after half of its window, and waiting payments go into the first blocks.

**Fix.** After a start, or 2 s without a proposal, a leader packs nothing until its block's time has reached the end of that gap and a majority has verified its clock.
Empty blocks keep the early time. Validators report no omissions meanwhile, or the leaders would count as censors.

- A limit on the lag alone was rejected by reasoning: block times lag permanently where blocks take longer than a slot, so an overloaded network would keep suspending itself.
- Ending the suspension at the first well-dated block failed on seeded chains, because a backlog briefly agrees with a slow clock. It is now checked for another second.
- Wrong clocks or repeated gaps must not stop payments, so a suspension is limited to two windows, or 66 blocks. Counting every block let a backlog use up that limit.
  A leader that the others' clocks contradict counts only its own blocks. After a suspension that reaches the limit, none starts for as many blocks.

**Cost.** Half a window of empty blocks per outage: 16 to 128, or 0.16 to 1.3 s with 10 ms slots. A restart of all validators adds the windows until each has heard a majority.
Four validators, two paused for 4 s, five runs, over loopback on an overloaded 32-core machine, in a test build:

| Window | Finalized after the resumption, before | After | Date relative to the resumption, before | After |
| --- | --- | --- | --- | --- |
| 33 | 0.44 to 1.00 s | 0.56 to 1.58 s | -4.0 to -4.1 s | 0.16 to 0.41 s |
| 129 | 0.31 to 0.60 s | 0.96 to 1.12 s | -4.0 to -4.2 s | 0.63 to 0.65 s |

**Regression,** found by a model tester of the core. With 67 validators and 16 killed, two consecutive dead leaders counted as an outage, and each suspension took 128 slots of 136 ms: payments waited for up to 52 s. A gap now counts only if it is longer than the suspension that it causes. Test: `the_timeouts_of_dead_leaders_in_an_overlay_suspend_no_packing`.

**Second regression,** found by a model tester of block times. That threshold also applied to a mesh: with unequal stakes and 100 ms slots, a payment after a pause of 6 s was dated 5.9 s early. A mesh has early timeouts for dead leaders, so it keeps 2 s. That alone failed the test: the lagging time reached the outage's end after 50 blocks, and the next 14 were packed 5.9 s early. A mesh now waits for the median, so with long slots even a gap of just over 2 s costs half a window (6.4 s here). Test: `an_outage_shorter_than_half_a_window_misdates_no_payment_in_a_mesh`.

**What remains.** See [recurring and short pauses](recurring-and-short-pauses.md), which also lowered the 2 s to 1 s. Stored blocks keep their times, so the commands keep their checks around an outage.

**Test.** `payments_after_an_outage_are_dated_after_it` on real processes, and `an_outage_misdates_no_payment` on seeded chains with pauses, restarts and wrong clocks.
