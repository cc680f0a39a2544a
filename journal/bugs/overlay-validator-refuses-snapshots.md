# In an overlay, a validator that had once lost its disk refused valid snapshots

**Found by** a model tester of the [fix for abandoned blocks](state-sync-takes-abandoned-blocks.md), which caused it.

**Symptom.** Among 150 validators, one that lagged beyond its peers' retention discarded about 50 downloads and needed 92 s instead of 10 s.

**Cause.** Without linking headers, over 1/3 of the stake must supply the snapshot's block. Only connected peers were asked, and a validator's neighbors have less.

**Fix.** If neither the connected peers nor the headers suffice, the other members are dialed and asked, 64 at a time. The threshold is unchanged.

**Cost.** One connection and one block from each of about 1/3 of the validators, and from all of them for an abandoned snapshot.

**Test.** `a_validator_that_is_not_connected_counts_as_a_holder_of_a_snapshot`. Without the last step, it fails with "no headers link".
