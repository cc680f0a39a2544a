# Above 64 validators, a second TIMEOUT of one validator stopped the ledger

- **Found by** a model tester of consensus.
- **Symptom.** 65 validators stalled, and one of them restarted within the stalled window. Afterwards all ran and were connected, but nothing was confirmed, and most counted invalid signatures.
- **Cause.** The restarted validator signed the window again with a higher `high_slot`. The overlay formed and accepted a timeout certificate with a group that added no signer, which the core refuses. The overlay had then left the window, and dropped every valid certificate for it.
- **Fix.** `select_timeout_groups` is the one rule for a certificate's groups. The core and the overlay form and verify with it. The overlay applies it to received certificates too, so it repairs those of a 0.4.0 neighbor instead of refusing them. The mesh's own formation had a similar gap, since it counted a signer without stake as new.
- **Rejected.** Persisting the signed `high_slot` does not cover a faulty signer. Delivering the certificate again when the core repeats its TIMEOUT does nothing for one that the core refuses.
- **Wrong guess.** A faulty signer that sends three TIMEOUTs when its timer fires did not show the bug, because the quorum forms before its row's small sums leave. It must sign a window ahead, and then one validator stops the unfixed network without any other fault than a missed block.
- **Cost.** One copy of the groups per verified timeout certificate. No format changes.
- **Tests.** `a_restart_within_a_stalled_window_does_not_stop_the_network` (16 seeds) and `a_validator_that_signs_several_timeouts_for_a_window_does_not_stop_the_network`. Both fail without the fix.
