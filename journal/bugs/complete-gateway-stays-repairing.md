# A node that served the whole chain from the store stayed `repairing`

**Found by** a model tester of storage, and one of the operator's tools.

**Symptom.** A new gateway with a longer retention than the validators', and the sealed archive of a pruned chain, never became `ready`.

**Cause.** The health counted the missing local blocks, whatever the store served.

**Fix.** A gateway and a sealed archive omit the missing heights that the linked store has. A running archive does not, because validators prune in favor of its own disk.

**Cost.** None.

**Test.** `the_blocks_that_the_store_serves_complete_a_gateways_history`.
