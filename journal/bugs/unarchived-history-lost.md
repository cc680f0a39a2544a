# Pruning lost finalized history

- **Found by** reading the manual's limits; a model tester of the known bugs reproduced three forms.
- **Symptoms.** A finalized payment ended up on no node, and every validator was `ready`.
  1. During an archive's outage, the validators replaced their disks in turn.
  2. One bit flipped on the only archive, and the validators pruned that block seconds later.
  3. A retention was set without an archive.
- **Causes.** The backfill covered only the retention, whatever the archives lacked. Pruning trusted one matching result at the archive's tip. An empty list of archives meant "delete regardless".
- **Fixes.**
  1. The history must have every block above the archives' height. That alone would leave each validator `repairing` during any outage, since it cannot fetch what was pruned earlier. So it records its own pruned height in `history/pruned-height`, and gives up lower heights once denials prove that no holder remains (below).
  2. A validator reads each expired volume back from every archive and checks its hashes, just before the deletion. The read makes a damaged archive repair the block from the validators.
  3. Without an archive nothing is deleted, unless `prunes_without_archive` is set. The start is not refused, so that a rolling upgrade works.
- **Rejected.** Waiting for the archive's scrub: a pass over a large archive takes days. Inferring the pruned height from the first volume: after a state sync, that hides a gap that no archive has.
- **Costs.** An archive sends the whole chain once to each validator that lists it; I did not measure that at high rates. A new disk during an outage fetches all that its peers have. A retention without an archive needs the new key, which earlier builds refuse. One new file, which they ignore.
- **What remains.** A bit that flips after the pruning is lost with one archive. Only a second archive prevents that.
- **Tests.** `a_replaced_disk_gets_the_blocks_that_await_an_archive`, `validators_keep_a_block_until_a_damaged_archive_has_repaired_it` and `a_retention_without_an_archive_deletes_nothing`.

## Two bugs in the first version of the fix

A model tester of the fix found both. That version gave heights up once a quorum of the connected peers, itself included, denied them.

- **A successor gave up unarchived blocks during a link outage,** turned `ready`, and released their only holders. "A quorum never lacks them" is false while a quorum is `repairing`.
  Now a `repairing` validator answers `GapWhileRepairing`. Heights are given up only if peers with complete history deny them and are, with the validator, a quorum of the latest or the previous set, or if every id denies them, removed ones too.
  The result is stored, because the deniers may have left by the next start. Requiring a quorum of every earlier set was rejected: it never holds once that set has exited.
- **Above 64 validators, an upgraded validator of a pruned network stayed `repairing`,** because its neighbors are no quorum. It now dials the other validators, 64 at a time.
- **Costs.** One new reply, which 0.3.0 treats as a failed transfer. If no peer has complete history and a validator with an id is gone, the validators stay `repairing` until the archives answer or `prunes_without_archive` is set. A 0.3.0 peer's denial always counts as one with complete history.
- **Tests.** `a_block_is_not_given_up_while_a_possible_holder_is_unreachable`, `a_block_is_given_up_if_every_id_or_a_quorum_with_complete_history_denies_it`, `a_backfill_dials_the_validators_that_are_not_its_neighbors` and `heights_without_a_holder_stay_pruned_after_a_restart`.
