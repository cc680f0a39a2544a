# A validator that returned with abandoned blocks halted the ledger

**Found by** a model tester of the restart procedure.

**Symptom.** A validator that was listed as lost started on its old disk. Every other one adopted its higher certificate, and halted on the conflict. An intact one that restarted meanwhile reported "the signer state is lost".

**Cause.** The certificate is valid. The second symptom is rule R3: an R2 reply held a message that the validator had signed before the plan rebuilt its state, which looks like a stale disk.

**Fix.** The others cannot tell that certificate from one that they lag behind, but its holder can. Its signers have stored their windows, so a signer that replies from an earlier one was reset by a plan.
Such replies do not count for R2, so the holder never starts to sign. With over 1/3 of the stake it halts, and answers no peer.
Until then it answers R2 requests, or nobody could start. A disk that has applied a plan therefore waits for over 1/3 of the stake before it takes a distant certificate, or its own old messages, from replies.

- My first version still failed if the returning validator started first: a catch-up asks for whole ranges, and took the abandoned blocks after the plan's, with their certificates. A pending plan now ignores them, and snapshots above it.
  Ignoring only the blocks up to the fence was not enough: the seeded test stalled once under load. By reading, an abandoned chain can skip past the fence, and a sidecar that reached the local chain bypassed the snapshot's check. Both have tests now.
- Refusing every distant certificate would strand a validator that lags. A restart counter in every signature would break released clients.

**What remains.** A faulty validator can still broadcast such a certificate, and so can release 0.3.0, or a validator that returns just as the new chain is one window below its own.
So can a correct validator whose process was only paused during the procedure, because only a start runs R2. A validator that started empty after the restart has no plan, and adopts it if it restarts before the returning one has halted.

**Cost.** A new halt reason, which earlier builds cannot read. Old copies of 1/3 of the disks cause it too.

**Tests.** `a_validator_that_returns_with_abandoned_blocks_stops_only_itself` replaces a test that asserted the halt of the others. It and `a_validator_with_abandoned_blocks_that_starts_first_stops_only_itself` time out on the earlier build. Also
`a_validator_halts_if_the_signers_of_its_certificate_are_in_earlier_windows`, `after_a_restart_a_distant_certificate_in_a_reply_needs_over_one_third`, `a_pending_plan_ignores_the_abandoned_blocks_that_a_peer_serves`,
and the seeded `a_peer_with_an_abandoned_chain_changes_no_finalized_block`.
`known_issue_a_higher_abandoned_certificate_halts_the_other_validators` shows what remains, and `clear_halt_and_a_second_restart_keep_the_payments_after_a_chain_conflict` its remedy.

**Later.** Commit 44ff3f45 ("Delete the restart procedure that kept the chain id") ended the expected failure `known_issue_a_higher_abandoned_certificate_halts_the_other_validators`.
