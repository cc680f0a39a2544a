# Step 3 took any complete log for the validator's final disk

- **Found by** a model tester of [`--predecessor-data`](attempt-configuration-replaces-the-final-disk.md).
- **Symptom.** An operator who had lost the disk passed the successor's `predecessor/data`. Step 3 accepted it, so a backup counted as a final disk, and three superseded payments applied. Another validator's disk passed too, also as `data_directory`.
- **Cause.** Step 3 checked that the log was complete, but not whose it was.
- **Fix.** It derives the log's key with the function of step 2, and requires its own.
- **Tests.** `a_log_owner_with_the_configuration_of_an_attempt_retires_only_with_its_final_disk`. It and one other test had retired with disks without an owner, which now have one.
