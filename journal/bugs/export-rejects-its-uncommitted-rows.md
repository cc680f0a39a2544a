# The export rejects its uncommitted rows after a new customer

**Found by** a model tester of the export's guardian filter.

**Symptom.** `export postings --guardian` was killed with an uncommitted row, and another wallet of that block then named the guardian. Each restart failed with "has bytes that are not this export's rows". The remedy in that message gave a correct file.

**Cause.** A restart compares the uncommitted bytes with the replayed rows. The filter depends on the node's current state, so the replay also has the new customer's earlier postings.

**Still open.** No fix was attempted. Truncating the output would [delete another export's rows](export-deletes-committed-postings.md). A restart could instead replace the uncommitted rows once it has found each of them in the replay.

**Test.** `test_known_issue_export_rejects_its_uncommitted_rows_after_a_new_customer` is expected to fail.
