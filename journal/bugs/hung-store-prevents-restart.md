# A hung directory store kept its node down after a state sync

- **Found by** a model tester of storage.
- **Symptom.** With the store's file system frozen, a writing validator downloaded a snapshot, logged its restart, and stayed down until the store answered.
- **Cause.** A thread was in an uninterruptible write. `exec` waits for every other thread to end.
- **Fix.** A node's requests to a directory run in a child process, over two pipes. It ends when the node does, and a request after its death starts another.
- **Rejected.** Exiting for the service manager, or starting a second process. The hung thread keeps the descriptors, so the ports and the directory's lock stay taken.
- **Cost.** One more process, and for each request two copies and a thread. That was not measured. S3 stores are unchanged. Each restart during a hang leaves a worker until the disk answers, and an ended worker is a zombie until the next restart.
- **Tests.** `test_hung_store_does_not_prevent_the_restart_after_a_state_sync`, `test_writer_replaces_a_killed_store_worker`.
