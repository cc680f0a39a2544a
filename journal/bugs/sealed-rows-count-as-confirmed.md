# A recovery took a sealed archive's unconfirmed blocks for confirmed

- **Found by** a model tester of the operator's tools.
- **Symptom.** Once the sealed archive had run, step 3 rejected the correct successor if a block of `--unconfirmed-blocks keep` had opened a wallet. With that archive as a source, a superseding step 2 reported "two confirmed forks".
- **Cause.** A sealed archive finalizes its unconfirmed last blocks, so its history has rows for them. The scan took every row for a claim that its block is confirmed.
- **Fix.** A row is such a claim only above the last block of an archive's log. Up to there, the log's confirmations are the claims, as before the archive's first start. Every row still claims that its block was certified, so giving it up needs an option.
- **Rejected.** A marker file would be absent from the directories that exist already.
- **Cost.** None. The rows of a sealed archive that has also lost its log count as confirmed, which can only cause a refusal.
- **Tests.** `step_3_accepts_a_successor_whose_archive_has_finalized_the_opening_of_a_wallet`, `the_unconfirmed_blocks_that_a_sealed_archive_has_finalized_are_no_confirmed_fork`.
