# A disk that fills after a state sync stays full (open)

- **Found by** the [final check in five sites](../final-check-five-sites.md), with 20M accounts, 100,000 tx/s, a retention of about 60 s and a history store.
- **Symptom.** A validator with all of its files on 8 GiB returned after 60 s, installed a snapshot, filled its disk, and exited 13 times in a row with `ENOSPC`. It recovered once it had more space.
- **Cause,** from the code and the tests below. The files of that validator were not examined for this entry.
  1. `publish_snapshot` keeps two full snapshots: after a state sync, the download and the last one from before the outage.
  2. `find_first_kept_height` stops pruning at the lowest snapshot. Every stored block above it stays, however long ago it expired: those from before the outage, the backfilled ones and those of the catch-up. Yet the log cannot be replayed from that snapshot across the outage.
  3. Only a third full snapshot removes the lowest, and it is written first. If it does not fit, the store fails and the validator exits.
  4. A start deletes the partial file and calls `free_full_disk`, which has the same pruning limit and removes no snapshot. So each start repeats the failure.

  Steps 3 and 4 need no state sync: they apply to any disk that lacks the space for a third full snapshot once it is pruned up to the older one. `min_free_disk_bytes` does not prevent it, because the other validators' transactions still arrive.
- **Other entries.** It differs from the [last log segment](last-log-segment-is-not-pruned.md), which concerns disks below 128 MiB, and from the [missing read-back](full-disk-with-archives.md), whose fix is the start of step 4.
- **Workaround.** Enlarge the file system. Or stop the validator, and move the `.snapshot` and `.sidecar` files from before the outage to another disk. Keep the downloaded snapshot, on which the later diffs depend. The move is tested only on the store, without a history store or a validator process.
- **Proposed fix,** not built, because the release's validator build was final.
  1. Remove the older snapshot once the store has started from a newer one, the older one is beyond the retention, and the log cannot be replayed between them. Pruning still waits for the archives and the history store. Keep the snapshot while the log has [unexecuted blocks above a hole](../../docs/storage.md#blocks-above-a-hole) that those lack, since their salvage may need it.
  2. For the general case, if `is_nearly_full` still holds after `free_full_disk`, remove the older full snapshot under the same exception, and prune again. That start has just verified the newer one. Damage to it before the next full snapshot then costs a state sync.
  3. If the space is still missing, exit with the number of bytes needed.
- **Tests.** `known_issue_a_state_sync_keeps_expired_history_until_the_next_full_snapshot` has snapshots at heights 30 and 90 and a retention of 20 blocks. At height 100, blocks 26 to 50 are still stored. `deleting_the_snapshot_below_a_downloaded_one_lets_pruning_continue` differs only in the removal of snapshot 30, and none of them remains. Neither fills a disk, so steps 3 and 4 rest on the code.
