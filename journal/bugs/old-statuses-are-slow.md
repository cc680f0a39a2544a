# Old statuses from the history store were read serially

**Found by** a model tester of load.

**Symptom.** 500 scattered statuses took 5.5 to 8 s at 20 ms per request, and 28,659 of 61,160 were late in a long run.

**Cause.** The lookups were concurrent, but each record's audit then read its block's receipts in turn.

**Fix.** Those receipts are verified concurrently first, on the store's read threads.

**Cost.** A response that ends at its budget may have read up to 63 blocks in vain.

**Tests.** `statuses_read_the_blocks_of_their_records_concurrently`.
