# The export rejects its uncommitted rows after a new customer

**Found by** a model tester of the export's guardian filter.

**Symptom.** `export postings --guardian` was killed with an uncommitted row, and another wallet of that block then named the guardian. Each restart failed with "has bytes that are not this export's rows". The remedy in that message gave a correct file.

**Cause.** A restart compares the uncommitted bytes with the replayed rows. The filter depends on the node's current state, so the replay also has the new customer's earlier postings.

**Fix.** At the first difference, an export with `--guardian` reads ahead on a second feed. If each remaining line of the output is a posting of the replay, in order, it truncates those lines and continues. Otherwise it fails as before, and deletes nothing.

Rejected: truncating without that check, which would [delete another export's rows](export-deletes-committed-postings.md), and buffering the replay, whose length a foreign row would decide.

**Cost.** Such a restart reads the uncommitted blocks twice. If another export has appended only rows that this one selects too, they are rewritten among its own.

**Not covered.** The rows of [a customer whose removal the node lacks](export-rejects-rows-of-unrecorded-customer.md).

**Test.** `test_export_replaces_only_its_own_uncommitted_rows_after_a_new_customer`.
