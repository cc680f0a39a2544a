# Open: the repair from the history store stops at a lost object, and repeats its batches after lost rows

**Found by** a model tester of the operator's tools, shortly before release 0.5.0.

Both are limits of [the repair from the store](sealed-archive-ignores-store-in-repair.md), which release 0.4.0 lacks. No answer was wrong. **No fix was attempted** for either, because no time was left to test one.

## A lost object

**Symptom.** A sealed archive's blocks 1 to 4,096 were zeroed, and the store lacked 3,501 to 3,750. The archive repaired the blocks above, and kept refusing lookups for heights 1 to 3,750, although its own checkpoints link the store's lower blocks.

**Cause.** `read_replacement_blocks` returns `None` if its highest block is unreadable, and `repair_history` then leaves the whole range.

**Proposed fix.** Continue at the previous checkpoint, unless the store is unreachable.

**Test.** `test_known_issue_lost_store_object_stops_the_repair_of_lower_blocks`. It also puts the object back, after which the running archive completes the repair.

## Lost rows

**Symptom.** The `rows` file was zeroed in the volume in which the store ends. The repair of 3,072 blocks took 12 passes, and logged "history repaired" 78 times. By extrapolation, 1M blocks need 3,900 passes and 7.6M reads of a batch.

**Cause.** The repair runs downward. `find_first_ordinal` needs a valid adjacent row or an end of the volume, so `backfill_blocks` stores only the lowest batch of each pass, and returns `Ok` for the others.

**Proposed fix.** Repair upward if a batch leaves its heights damaged, and log only what was stored.

**Test.** `test_known_issue_repair_of_lost_rows_repeats_its_batches`. It also lists an intact archive as a source, which completes the repair. The time of that repair was not measured on a long history.
