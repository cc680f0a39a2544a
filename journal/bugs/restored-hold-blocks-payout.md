# A hold from before a restore stopped a payout, and no advised remedy worked

**Found by** a model tester of the commands, in the fix of [the ignored hold](payout-ignores-pruned-hold.md). No release has it.

**Symptom.** A live hold had a row's recipient and amount, but another reference. The payout failed with the new chain's archive in `--rpc`, and with `--pay-again=LINE`.

**Cause.** A hold without a record failed the whole search, before any confirmation was applied. No archive of the new chain has that record.

**Fix.** Such a hold matches a row with any reference, if no other payment does. It precedes the searched history, so each confirmation of the row covers it. `--skip-paid` never counts it as paid.

**Cost.** None.

**Test.** `live_hold_with_a_pruned_record_stops_its_row_until_it_is_confirmed`, which fails with the previous binary.
