# A cursor file of 0.4.0 has no customers

**Found by** a model tester of the export's guardian filter.

**Symptom.** The first `export postings --guardian` after the upgrade succeeded without a former customer's last postings, although the output had an earlier row of that wallet.

**Cause.** The missing `customers` field was read as an empty set.

**Fix.** Without that field, the export collects the wallets of the output's committed rows. It cannot do so for an output that it may not read, and a new cursor file still starts without customers. Both are part of [the known issue](export-omits-former-customer.md).

**Cost.** That run reads the whole output once. If it reads a gap, it fails once and names every former customer with a row, however long ago that left.

**Test.** `test_export_fails_once_for_a_removal_that_the_node_lacks[0.4.0]`.
