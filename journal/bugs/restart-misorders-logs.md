# A restart left logs that could not be replayed

**Found by** two model testers, in random runs.

**Symptom.** After a restart and a later crash, the rebuilt validators replayed only up to the restart point. Without a peer with a good log, the ledger stayed down.

**Cause.** `apply` appends the plan's blocks before their ancestors are fetched. They joined the tree without being stored again, so a replay dropped them as orphans, and with them every descendant.

**Fix.** Such a block is stored again when it is linked. For existing logs, a replay keeps up to 64 blocks until their parent follows.

**Cost.** None.

**Tests.** `a_restart_block_is_stored_again_behind_its_parent`, `a_replay_links_blocks_that_precede_their_parent`, and `a_log_that_an_earlier_restart_left_misordered_opens_whole`, whose fixture 4bffb0f wrote and replays only to height 36, below the payments at 44.
