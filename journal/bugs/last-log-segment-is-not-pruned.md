# Pruning freed nothing of the last log segment

- **Found by** a model tester of storage.
- **Symptom.** On a full disk that holds less than one segment of 128 MiB, a new retention frees only history files, and the validator exits again after a few hundred blocks.
- **Cause.** Only whole segments are deleted, and the log has one.
- **Fix.** A segment ends at a sixteenth of the file system. A start with less than 128 MiB free ends the current segment if it is the only one, and rewrites the first as a compacted file without its pruned records. That needs no new format, but it needs the space for the retained records.
- **Rejected.** Punching a hole, which every later scan and the compaction read as damage.
- **Test.** `a_start_on_a_full_disk_frees_the_expired_records_of_the_only_log_segment`. It replaces the expected failure, whose disk was not full.
