# Damaged set proofs made step 2 suggest giving up the whole chain

- **Found by** a model tester of the operator's tools.
- **Symptom.** The only source was pruned, and its `validator-sets` was damaged. Step 2 refused, and named `--accept-height 0` but not the cause.
- **Cause.** Without the proofs, no certificate after a validator change verifies, so no snapshot counts. Pruning had removed the blocks from which a replay derives the sets.
- **Fix.** The refusal names the file if a source has such a certificate. Any node's copy serves, because its proofs are verified.
- **Rejected.** Taking the set from the snapshot lets one source forge the whole state.
- **Test.** `the_refusal_for_a_confirmation_of_unknown_signers_names_the_file_of_the_set_proofs`.
