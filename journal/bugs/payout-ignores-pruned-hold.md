# A payout ignored a live hold whose record was pruned

**Found by** a model tester of the commands.

**Symptom.** With `--since` and an honest validator that had pruned the hold's transaction, a dry run would have paid the row of a live hold, without a warning.

**Cause.** The hold's reference is only in its record, and the search skipped a hold without one.

**Fix.** The hold matches each row with its recipient and amount, so the payout stops and names it. A first fix [failed the whole search](restored-hold-blocks-payout.md).

**Cost.** An unrelated row with that recipient and amount needs an archive in `--rpc`, or `--pay-again=LINE`.

**Test.** `live_hold_with_a_pruned_record_stops_its_row_until_it_is_confirmed`, which fails with the previous binary.

**The same mistake after a capture,** found by a model tester of that fix. A capture takes its reference from the hold's record, and without one it matched no row that has a reference, so the row was paid again. It now matches any reference too. Test: `capture_of_a_hold_with_a_pruned_record_stops_its_row_until_it_is_confirmed`.
The first version dropped the capture's record to mark that. The next model tester showed that this skipped the proof of its time, so a lying validator could age a whole list. It is now a flag.

**The same mistake with a payment id,** found by reading. An id is in the hold's reference, so a hold without a record was compared only by its amount, and its id was paid again with another. Such a hold now matches every row of its recipient that has an id, and `--pay-again` overrides that. An inherited hold is exempt if the search of its own chain has read its record.
Matching the rows of other recipients too was rejected: one unrelated hold would stop every payout. Its record precedes `--since`, before which no id is found. Test: `hold_with_a_pruned_record_stops_a_payment_id_of_its_recipient_with_any_amount`.
