# A sealed archive served nothing of a store that ends below its first block

- **Found by** a model tester of the operator's tools.
- **Symptom.** Every pruned height was `history_unavailable`, without a warning, although the restored store had it.
- **Cause.** A node links a store by its own block or checkpoint, and the recovery copied no checkpoints.
- **Fix.** The recovery writes those on which its sources agree to `source-checkpoints`. A store that stays unlinked counts as a failure, which is logged.
- **Rejected.** Copying them into `checkpoints`: a repair trusts that file, and a source may lie. The store's content is trusted anyway.
- **Cost.** One new file, which earlier releases ignore. Up to 4,095 stored blocks above the last checkpoint stay unavailable.
- **Tests.** `an_ended_chain_links_its_store_by_the_checkpoints_on_which_the_sources_agree` and `the_archive_keeps_the_checkpoints_of_the_heights_that_it_lacks`.
