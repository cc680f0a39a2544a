# Log damage that a start finds first costs the signer state (open)

- **Found by** a model that fixed the same loss for damage that a running validator finds.
- **Symptom.** One flipped bit in an earlier batch makes a start discard the intact signer state. The validator signs nothing until it has recovered from its peers.
- **Cause.** The start cannot tell which acked blocks the damaged batch held.
- **Not fixed.** The later state is provably the latest, so it could not sign twice. But it would let the validator sign, and count as a survivor in the restart procedure, without blocks that it has acked. No proof covers that, and the present behavior costs only availability.
- **Test.** `known_issue_damage_that_a_start_finds_first_costs_the_safety_state`.
