# Archives exchanged blocks slowly, or not at all, during an outage of the validators

**Found by** a model tester of the [fix for unlinked blocks](archive-takes-unlinked-blocks.md), which caused it.

**Symptom.** While the validators' hosts did not respond, 6,000 empty blocks took 65 s. While the validators ran on empty disks, the exchange stopped.

**Cause.** Each page waited 5 s for the validators' heights. That also ended the source's turn, so each validator then timed out as a source. Empty validators' height 0 counted as the end of the chain.

**Fix.** After an unanswered query, the next one covers a batch of pages, and the turn passes only among the other sources. If every validator that answers is catching up at height 0, none counts as having answered.
Skipping the query for 30 s was rejected: it would store unlinked blocks although validators have returned. So was ignoring each empty validator, because over 1/3 of them keep out abandoned blocks above a survivor's height.

**Cost.** A batch holds up to 128 MiB in memory. The first round of the sources still waits 5 s for each silent validator, as in 0.3.0. Beside empty validators an archive trusts its sources as it does beside stopped ones.

**Tests.** `one_unanswered_query_of_the_validators_covers_several_pages`, which finds at most one page per query without batches, and `validators_with_empty_disks_do_not_stop_the_exchange_between_archives`, which times out at height 0 without its fix. The order of the turns has no test.
