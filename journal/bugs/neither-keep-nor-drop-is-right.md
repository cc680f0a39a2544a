# Neither `keep` nor `drop` selected the right last block

- **Found by** a model tester of the recovery.
- **Symptom.** A leader missed the confirmation of one payment, and then logged another that the others cancelled. `--unconfirmed-blocks keep` applied both, and `drop` neither.
- **Cause.** The option assumed that the unconfirmed blocks were all confirmed or all replaced.
- **Fix.** `keep-through=HEIGHT` ends the chain at any height from the last confirmed block to the tip.
- **Cost.** None.
- **Test.** `keep_through_keeps_only_the_unconfirmed_blocks_up_to_its_height`.
