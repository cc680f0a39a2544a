# A restart gave up a confirmed block without asking

**Found by** a model tester of the restart procedure.

**Symptom.** The last block of the only log, with a confirmed payment, was damaged. `apply` resumed below it without `--accept-slot`, and without the hint to restore from an archive.

**Cause.** Only the signer state had that block's certificate. The export dropped the state, because it was lost or named a missing block.

**Fix.** Such an export has the certificate of the last readable state that is not recovering. Nothing else of that state is used.

**Cost.** `apply` also asks for `--accept-slot` after most truncations. If the damage hits that state too, nothing shows the block.

**Test.** `a_block_that_only_an_unusable_signer_state_certifies_is_given_up_explicitly`. Without the certificate, `apply` succeeds in it.
