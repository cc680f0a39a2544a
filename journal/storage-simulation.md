# Simulating the shipped storage

**Problem.** Storage, sync and startup caused 88 of 235 recorded bugs, and the simulator ran none of that code. Two test hooks imitated bad sectors and a failed sync, for unit tests only.

## Options

| Option | Result |
| --- | --- |
| Pass an `Arc<dyn FileSystem>` through every constructor | Not built. `Snapshot::read`, `DirectReader::open` and the snapshot verifier take only a path, so every caller in five crates would change |
| **A trait that the path selects** | Built. A simulated file system is mounted below `/dev/null`, so I/O that bypasses the trait fails instead of reaching a disk. A default build has no mount table |
| A FUSE or device-mapper disk under real processes | Not built. It needs root, and a seed would not repeat |
| Turn every background loop into a state machine | Not needed. The loops already consume an iterator of requests, so `SteppedStore` passes them one. The state and history threads stay, and each call waits for them |

A test compares the hash of two runs' I/O, so a new source of nondeterminism fails CI. 1,000 seeds took 33 s on 32 cores at a load average above 100.

## Bugs that the first 6,000 seeds found

| Bug | Seeds | Fix |
| --- | --- | --- |
| A damaged index run that crossed the retention boundary waited for a damaged block below it, which nothing fetched. The node stayed `repairing` until the volume was pruned | 3 of 1,500 | The retained heights are rebuilt separately, and a run that has wholly expired does not count |
| After a failed sync of repaired rows, the next process read them from the page cache and reported a complete history. A power loss brought the damage back | 1 of 5,000 | The failure evicts those pages |
| A process ended between a snapshot's rename and the directory's sync. The next one started from that snapshot, and a power loss removed it | 1 of 3,000 | A start syncs the directories that it reads |

The last two are the log's earlier bug in other files: what a start reads must be durable before it is used.

## Earlier bugs, put back

`experiments/planted-bugs/storage-bugs.patch` undoes the essential line of each fix, selected by `MESA_STORAGE_BUG`. The names are those of the bug entries.

| Bug | Failing seeds of 1,000 |
| --- | --- |
| None | 0 |
| `snapshot-discards-history` | 129 |
| `failed-sync-trusted-after-restart` | 77 |
| `unreadable-sector-stops-validator` | 69 |
| `ready-without-trimmed-blocks` | 22 |
| `pruning-above-snapshot` | 10 |
| `unsynced-backfill`, which has no entry of its own | 38 |
| `pruning-deletes-damaged-segment` | **0** |
| `damage-at-retention-boundary` | **0** |
| `trimmed-payments-reported-absent`, one of its two causes | **0** |

Those counts are from the first checker. It accepted any block as unavailable after any damage, and its last repair passed whole ranges at a height where most damage had expired.
The second one excuses only the blocks that log damage overlaps, concentrates a seed's damage, and repairs at the current height, in batches, from peers that may have pruned.
It finds the first two misses in 1 of 1,000 seeds each, and `pruning-above-snapshot` in only 4. It still misses the third, which needs a trim and damage to two particular files.

## Bugs that a review and the second checker found

| Bug | Seeds | Fix |
| --- | --- | --- |
| A damaged expired run failed the pages of its volume's retained heights, although the history counted as complete | None; found by reading | A page skips the runs below its first height |
| The last backfill was not synced if an index rebuild completed the history after it. A power loss removed those blocks | 16 of 2,000 | The sync depends only on the blocks |
| Below damaged rows, a gap of trimmed heights prevented their downward repair, and waited for it | 1 of 2,000 | The lowest damaged range is repaired downward, also above a gap |

## Wrong guesses

- The first fix for the run at the retention boundary backfilled its expired blocks. If every peer had pruned them, the run still waited.
- The first checker failed 74 of 300 seeds by its own errors. A page may end at a gap with a cursor, and a start prunes by the history's end, not by the height that it has replayed.
- The first checker excused every loss of the log after any damage. Limiting that to the next start revealed the third bug.
- Two seeds failed because an unreadable block outlived the power loss that had shortened its file. That was the simulation's error.
