# Timeouts used up the windows of a change in an unexecuted block

- **Found by** a model that read the rules of validator changes.
- **Symptom.** The executors stall, and a leader withholds the certificate of an acked scheduling block. In the consensus harness, timeout certificates then reached window 144, where the set starts. Once the certificate appears, C3 forbids every signature, and no block can finalize the change.
- **Cause.** C4 followed an acked block only after its execution had shown a change.
- **Fix.** An acked, unexecuted block implies the earliest possible start, like a certified one. That alone slowed a network without any change, which reached window 106 in an hour, because nothing executed an acked fork. Such blocks now run once C4 applies, and no earlier, since each rolls the executors back.
- **Cost.** Timeouts grow if an acked block stays uncertified and unexecuted for over 60 windows. No format or message changes, and older builds only time out sooner.
- **Tests.** `crates/consensus/tests/set_changes.rs`, with one test for each half of the fix.

## The stall repeated

- **Symptom.** After a stall of 400 s, nothing was confirmed for about another 50 s.
- **Wrong guess.** We blamed a dead leader, which the test killed. Exempting silent leaders from the doubled timeout did not help. A sweep over four stall durations then showed the repetition in three, without any crash.
- **Cause.** During the stall S5 is off, and the scheduled leader starts the window. The first confirmation switches S5 on, and every leader has failed meanwhile, so all now expect a substitute, who cannot continue that window. C4 then waited for the doubled timeout. A dead leader of the next windows costs the same.
- **Fix.** A window keeps the timeout of W3 once it has a confirmation. In a mesh it also does if its leader is silent, or if over 1/3 of the stake has abandoned it. In all 20 runs of the sweep, the change was finalized within 2 s of the stall's end.
- **Why windows still suffice.** The exemption ends 32 windows before the limit, and their timeouts start at 2^16 times the base, whatever preceded them. A TIMEOUT never affects safety, and 0.4.0 only signs it later.
- **Rejected.** Resetting the doubling would let three stalls use up the windows. Ignoring S5 under C4 would make this build and 0.4.0 expect different leaders.
- **What remains.** A live leader that gets no block confirmed, a dead one in an overlay, and any failure after a stall of several hours still cost the doubled timeout.
- **Test.** `a_stall_that_precedes_a_change_is_not_repeated`. Its case of 150 s fails without the rule for silent leaders.
- **Second reader**, a model. The reserve holds: its first window waits 2^16 times the base, 3.6 hours by default, and its 128 slots suffice for a finalization of about 33 blocks even with 1/3 faulty leaders. Exempt windows still advance the doubling, so a run of dead leaders raises the cost of the next live one that fails.
  The replacement test is stricter: its first case is the old scenario, and finalization within 5 s implies no pause of 30 s. But the simulator's stall tests and this entry's passed without any reserve. `abandoned_windows_end_on_time_only_until_32_remain` now fails without it.
