# A node discards a damaged record of removals silently

**Found by** a model tester of the export's guardian filter.

**Symptom.** One flipped bit in `history/guardian-removals` raised `completeAfterHeight` to the snapshot's height, without a log line.

**Cause.** The start treated every read error as an absent file.

**Fix.** It logs a warning with the error. Nothing rebuilds the record, which is part of [the known issue](export-omits-former-customer.md).

**Test.** `test_node_logs_a_damaged_record`.
