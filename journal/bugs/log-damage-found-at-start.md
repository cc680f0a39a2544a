# Log damage that a start found first cost the signer state

- **Found by** a model that fixed the same loss for damage that a running validator finds.
- **Symptom.** One flipped bit in an earlier batch made a start discard the intact signer state. With one more lost disk of four, the ledger halted.
- **Cause.** Any new defect counted as a loss of the state, wherever it was.
- **Fix.** A validator's start keeps the last state if every defect precedes it: states are only appended, so no damaged batch held a later one. It then continues in a new segment, as a running validator does.
- **Where it stays strict.** A device that has damaged one sector may have lost the last batches too, and the earlier damage used to expose that. So the watermark must be intact and name the last batch or its predecessor, and only readable zeros may follow.
  After a power loss the watermark is usually older, and the state is lost as before. A segment with another one's header counts as a defect after its states.
- **The restart procedure.** Such a validator may lack a block that it acked. A missing certified block already counts as abandoned. A missing last acked block would have failed its export, so the export then treats the state as lost.
  Archives, and an export that finds the damage first, still record a loss, because they must know that the log is incomplete.
- **Cost.** One short segment per incident. The format is unchanged.
- **Tests.** `damage_before_the_latest_safety_state_does_not_cost_a_signer_that_state` and the three after it, and `restart/log_damage.rs` on real processes. Without the fix, its first test times out on a halted ledger, and its export fails.
