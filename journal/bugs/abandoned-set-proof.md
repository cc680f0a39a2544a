# The proof of an abandoned validator set survived a restart

**Found by** a model tester of the known bugs.

**Symptom.** A joining validator kept the proof of a set that only abandoned blocks had scheduled, and could never join. A peer that fetched the proof from it halted the ledger.

**Cause.** A valid proof was final. Nothing compared it with the executed chain or with another proof of its number, and `apply` stored the exports' proofs before it had a plan.

**Fix.** `apply` stores only the sets of the plan's chain. A running node deletes a proof that its finalized state contradicts, and restarts itself.
With a wrong set the chain may never get that far, so a stalled validator also deletes an unfinalized set for which a peer proves another. Halting, as the report suggested, would need an operator on every validator that had fetched the proof.

**Two later finds**, by a model tester of this fix:

- Only discovery compared a proof with the finalized state, so consensus adopted it again from a peer, and validators restarted in a loop. The driver now drops such a message.
  Deleting also raced with adopting on one temporary file, and ended the process; both now hold one lock.
- A validator kept a certificate of the deleted set in its signer state, so `apply` called every export of it invalid. An unverifiable certificate above the exporter's chain now counts as abandoned, and is never resumed from.
  Omitting it from the export would not do: the survivors would be a quorum, and keep waiting for its block. A forged one only makes `apply` ask for `--accept-slot`.

**Two more**, by a model tester of those:

- During a replay the finalized state is still below the proof, so the driver's check passed it. The driver now drops every peer's proof until the replay ends. `consensus_ignores_the_proof_of_an_abandoned_set_during_a_replay` sends it throughout a replay of 1,000 blocks, and fails without that condition.
- `apply` compared a proof with the plan only if its confirmation was above the plan's slot, and so demanded an abandoned joiner in `--lost`. It now also drops a lower proof whose blocks the plan's headers exclude.

**Cost.** One more query per round of a stalled validator that has an unfinalized set. A client that fetched such a proof refuses the real set's confirmations until it is created again.

**Tests.** `the_proof_of_an_abandoned_set_is_dropped`, `consensus_ignores_the_proof_of_an_abandoned_set_from_a_peer`, `a_plan_abandons_the_certificates_of_an_unknown_validator_set`, `apply_drops_an_abandoned_set_whose_proof_is_below_the_plan`.

**A validator that catches up** could take the proof before its finalized state contradicted it, and then verified no block from the set's start on.
A later confirmation by the preceding set is no evidence, because the retired keys of a real change can forge it. Members with over 1/3 of the new set's stake include an honest one, so a stalled validator now drops its latest set once that many report a finalized chain that has passed the set's start with other signers. It keeps `trusted_set`, and any set that its finalized state has scheduled.
This entry had expected that to need a new query. But the reply to a query for proofs already has the sender's confirmation and an authenticated key, also from 0.4.0.

**Still open.** We expected a validator to drop the proof again while the outdated peer keeps running. In 3 of 3 runs it instead took that peer's snapshot and blocks, finalized the abandoned set, and stalled: `known_issue_a_validator_that_catches_up_finalizes_an_abandoned_set`. It then has a conflicting finalized chain, which dropping a proof cannot undo. No fix was tried.

If the abandoned set's members never ran, no fix exists: the validator has the same inputs as after a real change whose members are unreachable, and whose retired keys have leaked.

Tests: `a_validator_that_catches_up_drops_an_abandoned_set_that_its_members_contradict` and `only_a_member_with_another_sets_confirmation_beyond_the_start_contradicts_a_set`.

**Second reader**, a model, from the code. The argument holds: without a reply from over 1/3 of the new set, only retired keys contradict the proof. It does not extend to the open case, in which the members ran.
The test's assertions are stricter than the expected failure's, since it requires both progress and the proof's deletion. Its scenario is narrower, because it copies the proof. Only the open case's test still fetches the proof from a peer.
