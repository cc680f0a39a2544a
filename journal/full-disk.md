# A full disk ends no validator

## Problem

Every failed write ended the process. In [the final check](final-check-five-sites.md) a validator exited 13 times in a row, and with [400M accounts](full-state.md) one filled its disk with a snapshot while it was already refusing transactions.
The reserve stopped only the admission, which is the smallest writer.

## Decision

Writes that can be deferred leave a headroom for the log and the history: snapshots, downloads, index merges and compaction. [The manual](../docs/storage.md#a-full-disk) has the thresholds.

| Question | Options | Choice |
| --- | --- | --- |
| A snapshot that does not fit | Catch ENOSPC; or measure first | Both. A snapshot that reaches ENOSPC has already taken the log's last block. The check is repeated before each 512 KiB, because the log grows by 9 GB during a full snapshot of 400M accounts |
| Room for a full snapshot | Remove the older one; or both | The older one. Without any snapshot, a power loss of all validators could lose the pruned chain |
| ENOSPC in the log or the history | Retry the write; or restart in the same process | Restart. A blocked writer holds the lock that pruning needs, and a failed fdatasync must not be retried |
| A start without space | Exit; or wait | Wait, before any background thread writes, and prune every 2 s. An exit is a restart loop under a service manager |
| The headroom for a small file | The same for all; or at most the file's size | At most its size. With the same for all, a large disk with under 1 GiB free skipped even a snapshot of 1 MB, so nothing was pruned and the log took the rest |

A skipped snapshot must cancel its capture, which otherwise keeps the original of every record that changes.

## Limits

A validator cannot vote with no free byte. A disk that holds one full snapshot but not two is never pruned beyond it.

## Tests

The simulated file system now has a capacity and holes. `a_full_disk_loses_nothing_and_no_snapshot_ends_the_process` runs 90 seeds on disks with 0 to 1 MiB free, with crashes and power losses. `experiments/storage-scale/full_disk.py` runs a real validator on a small tmpfs, which needs the privilege to mount one. With 200 MiB, of which another program took the rest for 15 s, the earlier build exited. This one restarted in its process, waited, and then confirmed all 50,056 payments.
