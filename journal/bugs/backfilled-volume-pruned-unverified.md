# Backfilled blocks were pruned without a read-back

- **Found by** a model that fixed the backfill, by reading.
- **Symptom.** While one archive is down, a validator backfills blocks below those that it has read back from another. It later deleted them without reading them from that other archive, which may have had them damaged.
- **Cause.** One height per archive stood for all stored blocks below it, although the reader skips gaps.
- **Fix.** Each archive has a set of verified heights, and a pruning stops at the first stored block that a set lacks. The backfill is locked out from that check to the deletion.
- **Cost.** A backfill waits while the pruned time is recorded.
- **Test.** `backfilled_blocks_below_verified_ones_are_pruned_only_once_every_archive_has_served_them`. It fails if a set counts as its highest height.
