# A paused lease holder hides a restore of the queue's store

**Found by** a model tester of the queue, in both languages. **Open.**

**Symptom.** Worker A has the lease at the backup, and is paused. B takes over, pays an id and closes. The store is restored, and A continues, against step 1 of the manual, as after an automatic failover. The next worker pays that id again.

**Cause.** A never saw that it lost the lease, so its token and its last binding are valid again. After the first transaction lifetime of its lease, `follow_other_payers` raises [the checkpoint](restored-queue-store.md) without proofs.

**No fix was built.** A holder that has not renewed for `lease_timeout` by its own clock could end its lease. That needs a clock that counts a suspension, and must not make slow workers exchange the lease forever.

**Test.** `test_known_issue_old_lease_holder_hides_a_restore`, with both languages' workers. B pays from a copy of the store, which leaves A's store in the same state without a pause. A fix by the clock needs a test with a real pause.
