# A recovery's archive lacks the removals of guardians

**Found by** a model tester of the export's guardian filter.

**Symptom.** `export postings --guardian` from the predecessor's archive omitted every former customer, although the source had recorded them.

**Cause.** The recovery copied a source's snapshot without its `history/guardian-removals`, so the archive's record started at that snapshot.

**Fix.** It copies that source's record, up to the snapshot's height. Those blocks are ancestors of the tip. It reads no other source's record, which may have abandoned blocks, so the archive lacks what that one source lacks.

**Test.** `test_archive_of_a_recovery_has_a_former_customer`.

**Superseded.** From rules version 7 the history [indexes the removals](../postings.md#former-customers), and the separate record is deleted.
