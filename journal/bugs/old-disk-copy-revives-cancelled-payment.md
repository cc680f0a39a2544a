# An old copy of a disk revived a cancelled payment

- **Found by** a model tester of the recovery.
- **Symptom.** Step 2 refused a cut-off leader's unconfirmed payment, whose cancellation was finalized. With a backup of a lost validator as a second source, it kept the payment without a refusal.
- **Cause.** Every undamaged log counted toward the 1/3 of the stake that excludes a conflicting block, however early it ended. That argument holds only for final disks.
- **Fix.** A log counts only if it reaches the last confirmed block.
- **Rejected.** Searching the certificates for a later signature of the log's owner misses a slow validator, which is in few of them.
- **Cost.** The final disk of a validator that stopped early does not count either, so more recoveries need `--unconfirmed-blocks`, or `--accept-height` for a truncated log.
- **A later find.** [A copy from after that block](backup-counts-as-final-disk.md) still counted.
- **Tests.** `unconfirmed_transactions_need_a_decision_unless_over_a_third_of_the_stake_has_complete_logs`, `an_older_source_does_not_answer_for_a_truncated_log`.
