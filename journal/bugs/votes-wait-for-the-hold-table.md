# Votes waited for a copy of the whole hold table

- **Found by** reading the sampled check.
- **Symptom.** At a start, and whenever the check had dropped a block, the auditor's thread copied 32 bytes per hold before it executed the next block.
- **Cause.** The holds were copied with the small tables, although their number has no small bound.
- **Fix.** The checker requests one chunk of 8 MiB at a time, and applies each block's writes to the prefix that it has. A chunk of an abandoned block is requested again. `mesa audit` still copies the table at once, since no vote waits for it.
- **Rejected.** Omitting a large table would leave the answers about holds unchecked on the largest ledgers.
- **Cost.** Above 262,144 holds, the sampled checks of holds begin a few blocks later per chunk. No delay was measured.
- **Test.** `a_hold_table_that_changes_between_its_chunks_is_copied_correctly` bounds each chunk, and fails if the prefix misses a write.
