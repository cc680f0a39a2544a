# Long maintenance steps let every read-back expire

**Found by** a model tester of recent fixes, by reading. It was not shown on a running network.

**Symptom.** While each index merge or log compaction takes over 5 s, a validator with an archive or a history store prunes nothing.

**Cause.** Only the maintenance thread prunes, between its steps, and only it ended a stale round. So each read-back began with a step, and was stale at its end.

**Fix.** The threads that read back also end a stale round, if it is complete for a pruning. A round that waits for an unreachable destination is incomplete, so an outage causes no repeated reads.

**Cost.** During a long step, the reads repeat for under a quarter of the time. A step that ends during a repetition prunes nothing, and the next one tries again.

**Test.** `a_read_back_is_renewed_while_maintenance_delays_the_pruning`.
