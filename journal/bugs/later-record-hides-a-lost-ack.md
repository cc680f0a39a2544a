# A record after a damaged range hid the loss of a log's last block

- **Found by** a model that read the code after a model tester had twice seen the symptom with damaged sources.
- **Symptom.** Step 2 ended one block lower than with the intact source, and reported no damage.
- **Cause.** A log counted as complete if any valid record reached its watermark. If a confirmation followed the damaged proposal and signer state, nothing showed the lost ACK.
- **Fix.** In a validator's log, a record after a damaged range counts toward the end only once a signer state follows. Otherwise the log counts as truncated at that range.
- **Wrong guess.** The tester's cases probably had another cause. A sweep over the logs of paused validators still shows the symptom, but in all 36 examined cases the lost proposal lay beyond the watermark. After a pause or a kill its ACK was never sent, but after a power loss it may have been. This bug needs a last batch without a signer state. That sweep found one in under 1% of the logs, and a second tester in 17 of 628 on a loaded host, usually a lone proposal.
- **Incomplete first fix.** It still compared the end only with the watermark, which is never synced. That second tester combined the damage with the watermark of 1 s earlier, and step 2 dropped 2 to 5 blocks without a refusal in 17 of 17 copies, 4 of them with a confirmed payment. Now the valid frame of a later batch also shows that the damaged one was synced, as at a start. Damage to the last batch beyond the watermark still equals a torn write.
- **Cost.** Such a source needs another one or `--accept-height`, even if the range had no block.
- **Test.** `a_log_that_has_lost_its_last_signer_state_counts_as_truncated_despite_a_later_record`.
