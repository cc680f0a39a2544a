# An executor could panic before the veto, at every start

**Found by** reading: the manual listed it. An executor runs up to 7 blocks ahead of the comparison, so a wrong state can make it panic in a later block, which ends the process. The next start ran the same blocks in the same way, so no bundle was ever written.

**Fix, in part.** Until the last stored slot is confirmed, a start runs unconfirmed blocks one at a time. A shared bug's block is never confirmed, so the first restart vetoes it, writes the bundle and halts.

**What remains.** The first process still exits without a veto. So does every start of a validator whose bug is its own, because the others confirm the block. Nothing wrong is signed or served.

- Sending the veto before waiting for the later blocks only races with the abort, and the bundle needs the executor that panicked.
- A panic hook that delays the abort would win that race, but the bundle would still wait for the next start, and other threads would run beside a failed executor. It was not built.
- Catching the panic needs unwinding in release builds, and would roll back a half-written state.
- A veto from the panic hook would name the block that panicked, for which no result exists to compare, and would turn every panic into an accusation.
- Without the overlap, each block waits for the slower executor, which costs throughput on every block.

A bug in finalization still makes every validator exit, on purpose: the alternative is to publish a wrong finalized block ([planted-bugs.md](../planted-bugs.md)).

**Cost.** A few blocks after a start do not overlap.

**Tests.** `a_restart_executes_its_unconfirmed_blocks_one_at_a_time`, and `known_issue_a_panic_in_a_later_block_precedes_the_veto` for what remains.
