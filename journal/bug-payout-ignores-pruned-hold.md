# A payout ignored a live hold whose record was pruned

**Found by** a model tester of the commands.

**Symptom.** With `--since` and an honest validator that had pruned the hold's transaction, a dry run would have paid the row of a live hold, without a warning.

**Cause.** The hold's reference is only in its record, and the search skipped a hold without one.

**Fix.** The payout stops and names the hold, if a row has its recipient and amount.

**Cost.** An unrelated row with that recipient and amount needs an archive in `--rpc`, or must wait until the hold ends.

**Test.** `live_hold_with_a_pruned_record_stops_its_row`, which fails with the previous binary.
