# A SQLite store that was mounted as one file lost its commits

**Found by** a model tester of outside services. Two containers mounted `payments.db` alone, and each paid the same id.

**Cause.** Commits go to `payments.db-wal`, which is beside the name and so private to each container. A hard link has the same effect.

**Fix.** `open` and `create_store` refuse a file that is listed in `/proc/self/mountinfo`, or has several links. SQLite itself resolves symbolic links.

Rejected: comparing the devices of the file and its directory, which are equal for a bind mount within one file system. A rollback journal is beside the name too.

**Test.** `test_file_that_is_mounted_alone_is_refused` and `test_file_with_a_second_name_is_refused`, in `python/tests/test_queue_scenarios.py`, with both languages' workers.
