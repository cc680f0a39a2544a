# A restarted validator voted for a second result of one block

**Found by** a model tester of halts. With divided checks and a forged signature, one validator voted for the wrong result before all halted. On the corrected build it voted for the right one, and its peers stored it as `equivocating`.

**Cause.** Votes are not persisted, and a start made the highest stored certificate votable again. That is harmless only while every build computes the same result.

**Fix.** After a start, no block at or below the stored certificate is votable. No earlier vote is above it, by R1.
Doing this only after a halt would miss `clear-halt`, a second restart, and a validator that was stopped before it halted. Persisting the last vote needs a new format, and an fsync after execution.

**Cost.** After all validators restart together, the last certified block is confirmed with the next block instead of by itself.

**Test.** `a_restarted_validator_votes_only_above_its_stored_certificate`.
