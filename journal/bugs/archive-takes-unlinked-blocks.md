# An archive took confirmed blocks of an abandoned chain for its own

- **Found by** a model tester of the operator's tools.
- **Symptoms,** after a restart procedure, in a new archive that listed the halted one. Once the validators had pruned the forked heights, a history repair stored abandoned blocks, and `mesa transaction --verify` called an abandoned payment finalized. A refill copied them and halted. While the abandoned chain was the longer one, a 5 s outage halted the correct archive.
- **Cause.** A page was accepted unless one validator contradicted it, and a pruned or unreached height counted as agreement. Any confirmed block with another parent halted the archive.
- **Fix.** A page needs a positive link: parent ids from a block that over 1/3 of the stake has (above the pruned heights, if need be), or from the stored chain in a repair. The linked prefix is kept, because the halted archive may have the only copy of the blocks below the fork. A validator's page is checked too, since it may have missed the restart, [even by a current archive](archive-trusts-one-validator.md). Set proofs come from a validator that has the linked block. A halt needs a confirmation and such a link; otherwise the source fails.
- **Rejected.** Comparing only a source's tip with the validators' is cheaper, but a source can mix both chains. Linking only the last block of a page, with one source per range of headers, never repairs a gap whose lower part only the halted archive has. Refusing every page without validators would stop the exchange of blocks before a restore.
- **Cost.** Two small requests to each validator per page. Pruned heights are downloaded up to three times, and a new archive stores nothing until it has walked them, again after each start. Nothing is stored below a header that no source has.
- **Limit.** A block that is fetched while at most 1/3 of the stake answers, from a source that has not noticed the restart, can still be an abandoned one. The archive serves it only as stale, and halts when the validators answer.
- **No fix exists for that.** Take one source that was stopped after height `h`, and no reachable validator. Either the validators have lost their disks, or they have restarted below `h` and are cut off. The source's bytes and answers are the same in both cases, so the archive acts alike.
  In the first it must copy and serve the blocks: that is the exchange before a restore, and the only way to replicate the history of a restored chain. Signed or expiring reports do not help, because the source has the same last reports in both.
- **Pruning** needed no change: a validator counts an archive only if its finalized block is the validator's own (`a_conflicting_history_halts_the_archive_and_permits_no_pruning`).
- **Tests.** `neither_a_repair_nor_a_refill_takes_abandoned_blocks_at_pruned_heights` and `a_source_with_a_longer_abandoned_chain_halts_no_archive_during_an_outage`. With the earlier binary, the first got the abandoned block from `getBlock`, and the second a halt. `only_ancestors_of_the_known_block_are_linked` covers the walk.
  `known_issue_an_archive_copies_abandoned_blocks_while_no_validator_answers` shows the limit.

**Later.** Commit 29957fd9 ("Store only history that hashes link to a trusted result") ended the expected failure `known_issue_an_archive_copies_abandoned_blocks_while_no_validator_answers`.
