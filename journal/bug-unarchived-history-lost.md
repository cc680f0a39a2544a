# Pruning lost finalized history

- **Found by** reading the manual's limits; a model tester of the known bugs reproduced three forms.
- **Symptoms.** A finalized payment ended up on no node, and every validator was `ready`.
  1. During an archive's outage, the validators replaced their disks in turn.
  2. One bit flipped on the only archive, and the validators pruned that block seconds later.
  3. A retention was set without an archive.
- **Causes.** The backfill covered only the retention, whatever the archives lacked. Pruning trusted one matching result at the archive's tip. An empty list of archives meant "delete regardless".
- **Fixes.**
  1. The history must have every block above the archives' height. That alone would leave each validator `repairing` during any outage, since it cannot fetch what was pruned earlier. So it records its own pruned height in `history/pruned-height`, and gives up lower heights once a quorum denies having them and no connected peer supplies them. A quorum, because every ready validator has the blocks that wait for an archive.
  2. A validator reads each expired volume back from every archive and checks its hashes, just before the deletion. The read makes a damaged archive repair the block from the validators.
  3. Without an archive nothing is deleted, unless `prunes_without_archive` is set. The start is not refused, so that a rolling upgrade works.
- **Rejected.** Waiting for the archive's scrub: a pass over a large archive takes days. Inferring the pruned height from the first volume: after a state sync, that hides a gap that no archive has.
- **Costs.** An archive sends the whole chain once to each validator that lists it; I did not measure that at high rates. A new disk during an outage fetches all that its peers have. A retention without an archive needs the new key, which earlier builds refuse. One new file, which they ignore.
- **What remains.** A bit that flips after the pruning is lost with one archive. Only a second archive prevents that.
- **Tests.** `a_replaced_disk_gets_the_blocks_that_await_an_archive`, `validators_keep_a_block_until_a_damaged_archive_has_repaired_it` and `a_retention_without_an_archive_deletes_nothing`.
