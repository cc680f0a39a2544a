# A gateway pruned blocks that the history store lacked

- **Found by** a model that read the manual. A second reader refuted [the argument against a fix](limits-of-the-served-history.md).
- **Symptom.** While the store's writer lagged by more than a gateway's retention, the gateway answered `history_unavailable` for the blocks between, however much disk it had.
- **Cause.** Only validators and writers compared their pruning with the store.
- **Fix.** A gateway keeps the blocks above the height that it serves from the store, while a quarter of its disk is free beyond `min_free_disk_bytes`, and no quota refuses the next snapshot.
- **Rejected.** Waiting down to `min_free_disk_bytes` alone: that is at most 2 GiB, so a stopped writer would leave no gateway the space for a full snapshot. A read-back would multiply the store's load by the number of gateways, and their copies are not the last ones.
- **Cost.** A gateway whose store has no writer, or is unreachable, fills up to three quarters of its disk. A longer lag still leaves unavailable blocks, as any finite disk must.
- **Test.** `a_gateway_keeps_the_blocks_that_the_store_lacks_while_a_quarter_of_its_disk_is_spare`.
