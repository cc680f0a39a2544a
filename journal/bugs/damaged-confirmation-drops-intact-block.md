# One changed bit made a recovery drop an archive's last block

- **Found by** a model tester that followed open leads.
- **Symptom.** An archive was the only source, and its last confirmation was damaged. The successor ended one block lower, without a refusal.
- **Cause.** An archive's block has no signature, and made no claim. Its record follows the confirmation, so the log did not look truncated either.
- **Fix.** Each block in an archive's log is a claim, so giving it up needs `--accept-height`. It claims a certificate and not a confirmation, because a sealed archive also logs unconfirmed blocks, which would look like a second confirmed fork. The block is not kept without a proof, since one source could then invent blocks.
- **Cost.** None.
- **Test.** `an_archives_block_whose_confirmation_is_damaged_is_given_up_only_explicitly`.
