# Repaired log damage cost the signer state at the next start

**Found by** a model tester who ran the known bugs and other testers' leads.

**Symptom.** A validator repaired a flipped bit and was `ready`. After a joint restart it was `recovering`, so one lost disk halted the ledger.

**Cause.** A repair copies the block into the history and leaves the log. A start discards the signer state for any new defect in a segment that it reads.

**Fix.** Once a read or the scrub finds a damaged record, the log writer starts a segment with the state from memory, whose header declares the earlier segments' damage as known.
An archive does not, because `recover from-archive` must learn of the damage.

Trusting any intact state that follows a defect would also cover damage that nobody has found. I did not choose that: the validator would sign without knowing which acked blocks it has lost. It was [done later](log-damage-found-at-start.md).

**Cost.** One short segment per incident. The format is unchanged.

**Tests.** `damage_that_a_running_log_has_isolated_does_not_cost_the_safety_state`, and `catch_up::repaired_log_damage_and_one_lost_disk_do_not_halt_the_ledger` on real processes.
