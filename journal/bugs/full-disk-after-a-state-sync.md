# A disk that fills after a state sync stayed full

- **Found by** the [final check in five sites](../final-check-five-sites.md), with 20M accounts, 100,000 tx/s, a retention of about 60 s and a history store.
- **Symptom.** A validator with all of its files on 8 GiB returned after 60 s, installed a snapshot, filled its disk, and exited 13 times in a row with `ENOSPC`. It recovered once it had more space.
- **Cause,** from the code and the tests below. The files of that validator were not examined for this entry.
  1. `publish_snapshot` keeps two full snapshots: after a state sync, the download and the last one from before the outage.
  2. `find_first_kept_height` stops pruning at the lowest snapshot. Every stored block above it stays, however long ago it expired: those from before the outage, the backfilled ones and those of the catch-up. Yet the log cannot be replayed from that snapshot across the outage.
  3. Only a third full snapshot removes the lowest, and it is written first. If it does not fit, the store fails and the validator exits.
  4. A start deletes the partial file and calls `free_full_disk`, which has the same pruning limit and removes no snapshot. So each start repeats the failure.

  Steps 3 and 4 need no state sync: they apply to any disk that lacks the space for a third full snapshot once it is pruned up to the older one. `min_free_disk_bytes` does not prevent it, because the other validators' transactions still arrive.
- **Fix.** The older snapshot is removed once it has expired and the log cannot be replayed from it, unless an archive or the history store lacks blocks below the newer one. It is also removed below the reserve, or if a new snapshot would not fit above that. [The whole design](../full-disk.md) covers the other writes.
- **Tests.** `a_state_sync_keeps_no_expired_history`, `the_snapshot_below_a_downloaded_one_stays_while_it_is_retained_or_an_archive_lags`, `the_older_snapshot_is_removed_if_a_third_does_not_fit`.
