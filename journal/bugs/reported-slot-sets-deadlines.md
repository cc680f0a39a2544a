# One validator's slot set every deadline

- **Found by** a model tester of the commands.
- **Symptom.** A validator added 30 days to `getSlot`. An order and a hold that should have expired after 2 s were filled and captured later.
- **Cause.** Both clients' `estimate_slot_after`, and the terms that a cosigner reads, started from the unproven slot.
- **Fix.** The proof of the minimum fee also shows a slot that was reached. A reported slot that exceeds it by more than the time since then and 2 s is replaced by a newly proven one. A proof for each reading would add a confirmation's delay to a signer every second.
- **Cost.** One account proof per client every 5 minutes. A slot that is over 5 s too low is replaced too, because an old one made each payment expire. A validator that also replays the proof can still do that, and can overstate the slot by as much as the chain has fallen behind since the proof.
- **Tests.** `unproven_slot_sets_no_deadline` in Rust and Python. Both returned the forged slot before the fix.
