# A backup without its last volume served no history to a new gateway

**Found by** a model tester of recent fixes.

**Symptom.** Every height of a backup was `history_unavailable`, although only its last 1,500 blocks were absent.

**Cause.** The gateway compared the store with its own chain at one checkpoint. That was in an absent volume, so every poll failed.

**Fix.** After damage, or without an own hash, it tries lower checkpoints: the next 16, and then at growing distances. After damage it tries only those above its current link, so later polls report the damage and keep the link.

**Cost.** A logarithmic number of reads per failing poll. The blocks above the last readable checkpoint stay unavailable, because no own hash links them.

**Tests.** `a_backup_without_its_last_volumes_is_linked_at_a_lower_checkpoint`, and for the unavailable blocks `known_issue_a_new_gateway_serves_no_block_above_the_last_checkpoint_of_a_backup`.
