# A backup without its last volume served no history to a new gateway

**Found by** a model tester of recent fixes.

**Symptom.** Every height of a backup was `history_unavailable`, although only its last 1,500 blocks were absent.

**Cause.** The gateway compared the store with its own chain at one checkpoint. That was in an absent volume, so every poll failed.

**Fix.** After damage, or without an own hash, it tries lower checkpoints: the next 16, and then at growing distances. After damage it tries only those above its current link, so later polls report the damage and keep the link.

**Cost.** A logarithmic number of reads per failing poll.

**The blocks above the last readable checkpoint** stayed unavailable. They are now linked through the [copies of the results](store-forges-records.md), which a backup in alphabetical order takes after the catalogs, or by the gateway's `trusted_results`, which the store ignored.

**What no fix covers, for blocks of earlier validator sets.** If no copy has the results from a block up to the next checkpoint, no hash leads from the chain to that block. A store with the genuine block and one with a block that retired keys have confirmed then look the same to a new gateway, so serving it would allow forgeries. Peers that shared every 256th checkpoint would shorten that range, but not close it.

This entry first claimed that for every block, which a second reader refuted. A stored confirmation by the current set [now anchors the link](lost-blocks-hide-intact-ones.md).

**Tests.** `a_backup_without_its_last_volumes_is_linked_at_a_lower_checkpoint`, `the_result_copies_or_a_trusted_result_link_the_last_blocks_of_a_backup`.
