# A test expected every validator to veto the same slot

**Found by** a model's run of CI at a load average of about 200: `scheduler_race_is_vetoed_and_without_the_gate_is_reported_as_finalized` counted two vetoed slots.

**Cause.** The test was wrong. The race is injected once per validator, into the first block that it executes from a given slot. If only some validators execute a block that is then abandoned, the others veto the next window's. With three starved validators, 2 of 30 runs had two slots, four apart, and each validator had vetoed exactly once. Without them, 0 of 40 had.

**Wrong guess.** The guard had just been changed to veto earlier, so a second veto by one validator was suspected.

**Fix.** The test reads each validator's log, and requires exactly one veto in each, which the report's count did not show. That count must equal the number of distinct slots. A model's second reading found that this would accept a veto of a later block of the same chain, so at most one of those slots may have a finalized transaction, as it proposed.

**The same run** failed four more tests, at a load average of up to 490. All four tests were wrong.

- `freeze_that_skips_a_market_fails_unless_enough_validators_confirm_it` and `only_answering_node_cannot_hide_another_senders_settlement` assumed that the lying first node answers. The commands had given the right result through the other node. Now every listed node hides the record in such a read, and the assertions are unchanged.
- `refusal_does_not_wait_for_a_frozen_second_validator` assumed that the first validator answers a probe in time. Otherwise the submission is hedged to the frozen one, which may hold it, so it rightly waits for its expiry. With the first proxy delayed by 1.5 s, the frozen one received it and the test timed out.
  The test now polls the submission again only after the refusal has arrived. It passes with that delay, and times out if the check of a refusal does not skip a frozen validator. A paused clock was rejected, because tokio's `test-util` would reach the `mesa` binary of every test.
- `retried_batch_takes_a_turn_of_a_read_thread_per_slice` took the response to `getSlot` as proof that the preceding read was queued, but that read's task may not have run yet. If the message thread is preempted after it queues a slice, that slice is done when it resumes, and one poll then runs many. Each still takes its own turn. The first guess, that the read pool charges a turn's elapsed time, was wrong: one connection's jobs run in order.
  The test passed 184 runs at a load average of 450 to 490, and failed 23 of 34 with the pools' threads delayed after each wake-up that they send. It now synchronizes through a batch, whose task runs after the read's, and passed 44 of 44 with those delays. One more iteration replaces its assertion on the order of the last two responses. It failed 5 of 5 runs with all slices in one turn.
