# A record after a damaged range hid the loss of a log's last block

- **Found by** a model tester of the operator's tools, who damaged sources at random.
- **Symptom.** Step 2 ended one block lower than with the intact source, and reported no damage.
- **Cause.** A log counted as complete if any valid record reached its watermark. If a confirmation followed the damaged proposal and signer state, nothing showed the lost ACK.
- **Fix.** In a validator's log, a record after a damaged range counts toward the end only once a signer state follows. Otherwise the log counts as truncated at that range.
- **Cost.** Such a source needs another one or `--accept-height`, even if the range had no block.
- **Test.** `a_log_that_has_lost_its_last_signer_state_counts_as_truncated_despite_a_later_record`.
