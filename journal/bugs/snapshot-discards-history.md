# Installing a snapshot discarded the last copy of history

**Found by** a model tester of the operator's tools.

**Symptom.** One survivor of the restart procedure was far behind, and the other had a snapshot but no history yet. The first installed that snapshot.
A finalized payment in its intact log was then `history_unavailable` on every validator.

**Cause.** History becomes durable at a checkpoint, and a start stores the rest again by replay. A downloaded snapshot was published without a checkpoint, and no later start replays the log below it.

**Fix.** `ChainStore::flush_below_snapshot` runs before the publication. A kill before its end leaves the old snapshot and the log; a kill after it leaves history above the old snapshot, which replay only compares.
The suggested call of `flush` alone would have left three more gaps:

- The confirmed blocks above the finalized one are not in the history. The snapshot finalizes them, so they are stored too, with their confirmations.
- The core asks for a snapshot once it has read the log, while up to 128 of those blocks still wait for execution. The blocks above a hole in the log follow even later. No snapshot is downloaded or published until the store has them.
  My first version checked that only when the core asked, which is before a peer has filled the hole: a validator with 15,000 logged blocks kept 1,785.
  My second waited only while the validator linked its own copies, and failed too, because the peers' copies arrived first.
- A snapshot that replay would reach first was published without a restart. The validator became `ready`, but a kill before its next own snapshot dropped the blocks below the downloaded one. Such a snapshot is now discarded.

The same mistake was in the backfill: it wrote its checkpoint only if a volume followed the gap. Without a finalized block above the snapshot, a kill lost a history that had counted as complete. It now writes one whenever the history is complete.
The other restarts (an abandoned set, a new id) and the exit of a removed validator publish no snapshot, so the log still has their blocks. Archives install no snapshot, and pruning and compaction stay below the older one.

**Limit.** A logged block that the validator cannot execute when it installs a snapshot is left to the backfill: one above a hole that no connected peer has filled yet, or one of the last few, whose confirmation is not in the log.

**Cost.** One checkpoint per installation and per completed backfill. No format changes.

**Tests.** `installing_a_snapshot_keeps_the_last_copy_of_the_history` on real processes failed with `history is unavailable for heights 1 to 823` on the previous build.
`a_flush_below_a_snapshot_keeps_every_confirmed_block` fails with a plain `flush`, and `a_complete_backfill_is_durable_before_a_later_block_is_finalized` without the checkpoint.
`a_snapshot_is_not_published_if_its_preparation_fails` covers the discarded snapshot.
`known_issue_a_snapshot_skips_the_logged_blocks_above_an_unfilled_hole` shows the limit.
`a_snapshot_waits_for_the_logged_blocks_above_a_filled_hole` tests the height that a snapshot waits for, and fails without either of its two rules. The wait itself has no test, because it races with the peer that fills the hole. To see it, stop a validator at height 15,000, damage its log near height 400, delete its history, and start it when its peers have a snapshot at 30,000.
It now stores all 15,000 blocks first. Three versions of a test with 4,000 logged blocks and one peer passed without the fix too, so I dropped them.

**Later.** Commit 29957fd9 ("Store only history that hashes link to a trusted result") ended the expected failure `known_issue_a_snapshot_skips_the_logged_blocks_above_an_unfilled_hole`.
