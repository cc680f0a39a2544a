# Pruning logged a damaged snapshot that was only being removed

**Found** by a model tester of the storage fixes, a few times per 100 s on a pruning validator. Only the log was affected.

**Cause.** The new bound on pruning lists the snapshots while another thread removes the oldest, and a missing file counts as damage.

**Fix.** The listing takes the lock that publishing and removal hold.

**Cost.** Pruning can wait for one removal.

**Test.** `a_listing_waits_for_the_removal_of_a_snapshot` in `crates/storage/src/directory.rs`.

The same tester found that a directory which only `772eec4` has pruned fails every dated statement, where 0.3.0 took its pruned time for 0. That time is really unknown, and 0 omits misdated postings silently, so the refusal stays. An operator command that accepts the stored range would end it, and was not built.
Test: `known_issue_a_directory_that_an_early_build_pruned_has_no_pruned_time`, which deletes the two files that such a build never wrote.

**A second cause,** seen in a rerun of a model tester's downgrade script. A removal deleted the sidecar first, so a kill between the two files left a snapshot that the next start reported and counted as damaged.
The sidecar now goes last, and the next publication removes one that was left. Test: `an_interrupted_removal_leaves_no_snapshot_that_looks_damaged`, which finds the old snapshot without the fix.

**Later.** Commit dfcb4efc ("Expect no pruned time after an early build has pruned") ended the expected failure `known_issue_a_directory_that_an_early_build_pruned_has_no_pruned_time`.
