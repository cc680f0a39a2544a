# A readmitted genesis key could never start

**Found** by a model tester of validator changes. Under its new id the validator exited with status 0, and then refused its own directory.

**Cause.** An empty directory took its id from the genesis without asking a peer. The process then looked for its key only under that id, and the directory was bound to it.

**Fix.** An empty directory asks peers first, and a former key in one waits for its readmission. A running process restarts when its key has a new id. The directory passes from any former id of the key to the new one, with its signer state, which belongs to the key.

**Cost.** A start on an empty disk takes one round of queries, at most 2 s.

**Test.** `a_genesis_key_is_readmitted_under_another_id_with_its_disk_or_without` and `a_removed_key_with_an_empty_directory_waits_for_its_readmission` in `crates/cli/tests/recovery/replacement/liveness.rs`.
