# Step 3 guessed a validator's final log from a superseded attempt

- **Found by** a model tester of the [check of final disks](backup-counts-as-final-disk.md).
- **Symptoms.** With an attempt's configuration, step 3 refused a validator's intact log if the superseding successor had a later last block, and no remedy worked. With an equal last block it accepted an empty disk, so a backup revived superseded payments.
- **Cause.** That configuration does not name the predecessor's disk. Step 3 assumed that the key's log had been checked for the attempt, if both had the same last block.
- **Fix.** A validator in `log-owners.json` passes that disk as `--predecessor-data`, and step 3 checks it like the disk of the predecessor's configuration.
- **Rejected.** Storing the result of the first check in the key's record changes a released format, and leaves out the attempts of release 0.4.0.
- **Cost.** One more option in a repeated attempt. The refusal names it.
- **Test.** `a_log_owner_with_the_configuration_of_an_attempt_retires_only_with_its_final_disk`.
