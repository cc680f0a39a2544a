# A test expected every validator to veto the same slot

**Found by** a model's run of CI at a load average of about 200: `scheduler_race_is_vetoed_and_without_the_gate_is_reported_as_finalized` counted two vetoed slots.

**Cause.** The test was wrong. The race is injected once per validator, into the first block that it executes from a given slot. If only some validators execute a block that is then abandoned, the others veto the next window's. With three starved validators, 2 of 30 runs had two slots, four apart, and each validator had vetoed exactly once. Without them, 0 of 40 had.

**Wrong guess.** The guard had just been changed to veto earlier, so a second veto by one validator was suspected.

**Fix.** The test reads each validator's log, and requires exactly one veto in each, which the report's count did not show. That count must equal the number of distinct blocks.
