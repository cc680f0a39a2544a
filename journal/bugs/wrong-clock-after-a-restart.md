# A wrong or forging leader moved block times after a restart

**Found by** the model that wrote [rule A4](forged-timestamps.md).

**Symptom.** On a chain that began with one validator, a clock that was an hour off dated a block after a restart of all validators, and the time fell. Forgers could do that with any window, also by causing 8 timeouts.

**Cause.** A validator refused nothing until a majority had verified its clock, for fear that a wrong clock would stop the ledger. That was a wrong guess: refused proposals are samples too, so such a validator learns of its error.
The old timestamps of a backlog, or of leaders that repeat the parent's time, also counted as contradicting its clock. And an unverified leader did not raise its timestamp, so ordinary skew made the time fall.

**Fix.** An unverified clock applies A4 too, with a lead of 3 s. It stops once leaders with 1/3 of the stake have tried to move the time away from it, which includes a correct one. Unverified leaders raise their timestamps.
From rules version 4, whose leaders all do that, the core waives A4 after 128 timeouts instead of 8.

- Counting every timestamp 1 s below the parent's time as such an attempt let forgers reverse the time in seeded chains: after they had moved it ahead by a tolerated amount, correct leaders looked like that.
- Removing the waiver was rejected by reasoning. No seeded chain needs it, but an error in the rule must not stop the ledger for good.

A refusal was also invisible. It is now logged, at most every 10 s, with the leader, the timestamp's offset and the state of the local clock.

**Cost.** A leader with a wrong clock loses a slot and a timeout after a restart. If the quorum needs a validator with a wrong clock, a restart can take up to two rotations of timeouts longer:
until it has heard 1/3 of the stake, it cannot tell an outage's end from a forgery. With a clock 7 s behind, an outage of 10 s and just under 1/3 stopped, the first payment took 2.1 to 6.8 s instead of 1.5 to 4.5 s
(4 and 7 validators, 10 ms slots, 12 restarts each, an overloaded machine). Steps of all clocks, by up to an hour, stopped confirmations for at most 0.1 s. No format changes.

**What remains.** Forgers can still move the time after 128 timeouts without a confirmation, before rules version 4 after 8, and in a chain's first window.

**Tests.** On processes, 28 restarts with one clock an hour off had four falls before, and none in two runs after.
 `a_wrong_clock_dates_no_block_after_a_restart_of_all_if_the_window_is_1` and `forgers_that_lead_first_after_a_restart_of_all_neither_move_nor_reverse_block_times`, where the time fell without the fix;
`arbitrary_clocks_after_a_restart_beside_stopped_validators_cost_less_than_two_rotations` for the cost; `timestamps_are_refused_for_128_timeouts_from_rules_version_4`; and for the log, `forged_timestamps_neither_move_nor_reverse_block_times`.
