# Pruning frees nothing of the last log segment (open)

- **Found by** a model tester of storage.
- **Symptom.** On a full disk that holds less than one segment of 128 MiB, a new retention frees only history files, and the validator exits again after a few hundred blocks.
- **Cause.** Only whole segments are deleted, and the log has one.
- **Not fixed.** A start would have to end the segment and punch a hole into it, which every later scan and the compaction read as damage. Segments that are sized by the file system help neither existing directories nor shared disks, and are too short to be compacted. Nothing is lost, and a larger disk ends it.
- **Test.** `known_issue_pruning_frees_nothing_of_the_last_log_segment`.
