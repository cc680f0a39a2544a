# A lying source stripped the confirmations of an archive's blocks

- **Found by** a model tester with the history checker.
- **Symptom.** A validator with 0.1% of the stake served a new archive the true blocks, with `confirmation: null` for the first 70,000. The archive was `ready`, the other validator pruned in its favor, and no node could prove a payment among those blocks.
- **Cause.** No hash covers a block's confirmation. A follower accepted 100,000 consecutive blocks without one, and a proof searches 65,536. The repair of an archive and the backfill of a validator needed none at all, and the read-back before pruning ignored them.
- **Fix.** `ConfirmationGap` counts the stored blocks since the last confirmation. The follower, the repair and the backfill ask their other sources when blocks would take that count over 1,024. If none has a confirmation, they store the shortest answer: the follower and the repair after 10 s, the backfill at the end of its step.
  A backfill also stores the confirmation of a batch if it is that of the batch's last block. The read-back fails if the archive has no confirmation within 4,096 heights of a block that the validator can prove.
- **Rejected.** A hard limit would stop an archive for good at a real gap, which consensus does not exclude, and at a source that was stripped earlier. Counting the gap during the read-back reports it only after its first blocks are pruned, so the read-back looks ahead instead.
- **Cost.** A real gap of over 1,024 blocks delays a follower by 10 s, and each 1,024 blocks of it are requested from every source. The read-back of empty blocks requests 128 more per 1,000.
- **Remains.** A liar can still lengthen a proof to about 2,200 results, and further while no correct source answers for 10 s. Nothing fetches confirmations for blocks that are stored already: such an archive suspends pruning and must be replaced.
- **The history store** had the same hole: validators pruned in favor of what a stripped writer had sealed. Its read-back now looks ahead too, from each block whose confirmation the node has and the store lacks. The failure counts as damage, so a writer that has the confirmations seals the blocks again, and a stripped writer, which has none, replaces nothing. If the store ends within the look-ahead, the read-back waits: passing there would disable the check for every retention below 4,096 blocks. It passes at a gap of the store, which may be permanent.
  It costs one more read of local metadata per empty block, and up to two more objects per boundary between objects. Like the archive's check, it verifies no signature: a writer that forges confirmations can also delete objects.
- **Tests.** `an_archive_prefers_a_source_with_confirmations_and_permits_no_pruning_without_them`, `a_fast_peer_cannot_strip_the_confirmations_of_a_backfill`, `a_backfill_stores_blocks_whose_confirmations_no_reachable_peer_has`, `validators_keep_the_confirmations_that_the_store_lacks_until_a_writer_has_sealed_them`, `other_confirmations_than_the_stores_do_not_stop_the_pruning`.
