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
| A damaged index run that crossed the retention boundary waited for a damaged block below it, which nothing fetched. The node stayed `repairing` until the volume was pruned | 3 of 1,500 | Such blocks are backfilled, and a run that has wholly expired does not count |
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

The likely reasons for the misses: after any damage, the checker accepts any block as unavailable until the repair; the last repair passes whole ranges, not batches; and the third needs a trim and damage to two particular files.

## Wrong guesses

- The first checker failed 74 of 300 seeds by its own errors. A page may end at a gap with a cursor, and a start prunes by the history's end, not by the height that it has replayed.
- The first checker excused every loss of the log after any damage. Limiting that to the next start revealed the third bug.
- Two seeds failed because an unreadable block outlived the power loss that had shortened its file. That was the simulation's error.
