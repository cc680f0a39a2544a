# A test expected every validator to veto the same slot

**Found by** a model's run of CI at a load average of about 200: `scheduler_race_is_vetoed_and_without_the_gate_is_reported_as_finalized` counted two vetoed slots.

**Cause.** The test was wrong. The race is injected once per validator, into the first block that it executes from a given slot. If only some validators execute a block that is then abandoned, the others veto the next window's. With three starved validators, 2 of 30 runs had two slots, four apart, and each validator had vetoed exactly once. Without them, 0 of 40 had.

**Wrong guess.** The guard had just been changed to veto earlier, so a second veto by one validator was suspected.

**Fix.** The test reads each validator's log, and requires exactly one veto in each, which the report's count did not show. That count must equal the number of distinct slots. A model's second reading found that this would accept a veto of a later block of the same chain, so at most one of those slots may have a finalized transaction, as it proposed.

**The same run** failed four more tests, at a load average of up to 490. In each, a client had hedged to its second node, or a queue had weighed a turn by its duration.

- `freeze_that_skips_a_market_fails_unless_enough_validators_confirm_it` and `only_answering_node_cannot_hide_another_senders_settlement` assumed that the lying first node answers. The commands had given the right result through the other node. Now every listed node hides the record in such a read, and the assertions are unchanged.
- `refusal_does_not_wait_for_a_frozen_second_validator` and `retried_batch_takes_a_turn_of_a_read_thread_per_slice` are unchanged, and their causes are from reading only. A submission that was hedged to a frozen node rightly waits for its expiry, and the read pool charges a turn's elapsed time.
