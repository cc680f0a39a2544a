# The complete archive after `--skip-history` was not private

**Found by** a model tester of the operator's tools. Release 0.4.0 has it too.

**Symptom.** On a private network, the archive that the manual has the operator write afterwards had `access = "local"` and no participants. Behind a TCP tunnel, it answered every read without a token.

**Cause.** Step 2 reads no validator's configuration. Only step 3 adds the access settings, and the procedure never ran it on the second directory.

**Fix.** The procedure now copies the first directory's `archive.toml`, whose paths are relative. The program is unchanged, so an operator who omits that step still gets `"local"`.

**Rejected by reading.** Step 2 could write `"private"` for step 3 to relax. Step 3 cannot tell that from an operator's choice, and the archive would still lack the participants, so the copy would remain necessary.

**Test.** `a_later_archive_is_private_with_the_configuration_of_the_first` runs the new step. The fix is in the manual, so the test also passes without it.
