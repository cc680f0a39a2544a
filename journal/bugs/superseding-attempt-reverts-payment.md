# A superseding attempt reverted a finalized payment without a refusal

- **Found by** a model tester of the operator's tools.
- **Symptom.** The second attempt of a recovery omitted the source with the latest blocks. Steps 2 and 3 reported no loss, also on the validator that had the payment.
- **Cause.** After `--initialize`, step 3 takes the attempt's configuration, so it read only the attempt's empty directory. Neither step compared the superseded genesis's last block.
- **Fix.** Both steps require that block on the new chain, or `--discard-height`. A certified block of the same or a later slot suffices too, because it extends every confirmed block below it. That keeps the chain id of `--skip-history`, which may not have read the superseded header. The attempt's `predecessor/data` is now a complete source, so the remedy works without the original disks.
- **Cost.** Step 2 has the option `--discard-height`.
- **Test.** `a_superseding_attempt_reverts_the_blocks_of_an_earlier_one_only_explicitly`.
