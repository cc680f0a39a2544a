# A certified block that a timeout certificate had bypassed counted as a loss

- **Found by** a model tester of the operator's tools, in random crash states.
- **Symptom.** After a short partition, step 2 refused all four intact disks: "shows that slot 415 was certified". Only `--accept-height` passed, which also silences real losses.
- **Cause.** The tip selection follows uncertified blocks that bypass a certified one with a switch proof, because they may be confirmed. The comparison of the sources ignored that proof.
- **Fix.** A validator's certificate of slot s is no loss if the chain has passed a window, at or after that of s, whose timeout certificate reports no slot above the chain's highest certificate. By steps 2 and 3 of the safety argument, the chain then has every block that was confirmed up to s. Step 3 reads that timeout certificate from `tip-evidence`.
  An archive's claim stays a loss: it logs a block only below a confirmation, which may be of a later window.
- **Rejected.** Keeping the certified block instead would drop blocks that may be confirmed, for one that was not.
- **Cost.** None.
- **Test.** `a_certified_block_that_a_switch_proof_excludes_is_no_loss`.

**Second reading.** Another model checked the argument. A later block can still build on the bypassed one and be confirmed, but the certificate is no evidence of that, and the check of unconfirmed last blocks covers it.
