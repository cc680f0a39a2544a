# After a restart procedure, no archive could follow a pruning network

- **Found by** a model tester of the operator's tools.
- **Symptom.** The only archive halted on blocks that the restart had abandoned. It had the only copy of the pruned history, and each new archive copied the abandoned blocks with it, and halted too.
- **Cause.** Abandoned blocks keep valid confirmations, and a source's page was taken whole.
- **Fix.** The end of each page from a further source is compared with a validator's block, and the page is halved until none contradicts it. The answer is unverified, so it only shortens pages, and the validators take turns. Truncating the halted archive would need a log rewrite and a height that operators do not know.
- **Cost.** One small request per page from a further source. Without a reachable validator, or before the ledger has resumed, pages are unchecked.
- **Replaced** by a positive link, because this check passed at pruned heights: see `archive-takes-unlinked-blocks.md`.
- **Test.** `a_new_archive_takes_pruned_blocks_but_no_abandoned_ones_from_a_halted_archive`.
