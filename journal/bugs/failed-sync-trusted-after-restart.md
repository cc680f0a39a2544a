# A restart trusted a batch whose fdatasync had failed

- **Found by** a model that checked the assumptions about libraries, by reading.
- **Symptom.** Without `O_DIRECT`, a restarted validator read such a batch from the page cache and relied on it. After a reboot the batch was gone.
- **Cause.** Linux marks the pages clean after a failed write-back, so the start's own `fdatasync` wrote nothing.
- **Fix.** Before the scan, a start writes the last segment's bytes beyond the watermark again, and syncs them. Doing that after the scan would be wrong, since an evicted page reads as zeros the second time.
  The history and the snapshots need nothing: a start discards what no manifest or rename has published, and those follow a successful sync.
- **Cost.** One more `fdatasync` per start, and up to one segment of writes if the watermark is lost. The overwrite needs no space on ext4 or XFS. A full copy-on-write file system refuses it, as it refuses that of the watermark.
- **Test.** `a_batch_whose_sync_failed_is_durable_once_a_start_has_read_it`, with a simulated page cache. Without the fix, the start after the reboot has lost the state.
