# A record after a damaged range hid the loss of a log's last block

- **Found by** a model that read the code after a model tester had twice seen the symptom with damaged sources.
- **Symptom.** Step 2 ended one block lower than with the intact source, and reported no damage.
- **Cause.** A log counted as complete if any valid record reached its watermark. If a confirmation followed the damaged proposal and signer state, nothing showed the lost ACK.
- **Fix.** In a validator's log, a record after a damaged range counts toward the end only once a signer state follows. Otherwise the log counts as truncated at that range.
- **Wrong guess.** The tester's cases probably had another cause. A sweep over the logs of paused validators still shows the symptom, but in all 36 examined cases the lost proposal lay beyond the watermark. Its ACK was never sent, and such damage equals a torn write. This bug needs a last batch without a signer state, and under 1% of those logs' batches end without one.
- **Cost.** Such a source needs another one or `--accept-height`, even if the range had no block.
- **Test.** `a_log_that_has_lost_its_last_signer_state_counts_as_truncated_despite_a_later_record`.
