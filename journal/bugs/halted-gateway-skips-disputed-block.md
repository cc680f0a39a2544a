# A halted gateway skipped the disputed block at its next start

**Found by** a model tester of gateways.

**Symptom.** A quorum finalized an injected wrong result, and the gateway halted. After a restart it installed a later snapshot, and served the result that both of its executors had refuted.

**Cause.** The halt was only in memory, and the sync engine prefers a download to a slow replay. A download that was running at the halt was not discarded either.

**Fix.** The publisher writes the height to `disputed-block` before it halts, and deletes the file when that block passes. Meanwhile no snapshot is installed, and none at or above that height is loaded. A halt at an unknown rules version writes nothing: nobody refuted that block, and the upgraded gateway may need a snapshot.

**Cost.** A new file. If every source prunes the block first, the gateway stays behind until the operator deletes the file, as its log says.

**Tests.** `a_halted_gateway_installs_no_snapshot_above_the_disputed_block`, `a_dispute_lasts_across_starts_until_its_block_passes`.
