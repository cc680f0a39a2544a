# An executor could panic before the veto, at every start

**Found by** reading: the manual listed it. An executor runs up to 7 blocks ahead of the comparison, so a wrong state can make it panic in a later block, which ends the process. The next start ran the same blocks in the same way, so no bundle was ever written.

**First fix.** Until the last stored slot is confirmed, a start runs unconfirmed blocks one at a time. A shared bug's block is never confirmed, so the first restart vetoed it. The first process still exited without a veto, and so did every start of a validator whose bug was its own, because the others confirm the block.

**Second fix.** The guard vetoes a block as soon as its two results differ, and waits for later blocks and proofs only afterwards. A replay without signature checks also compares each block up to the confirmed one in order. The panic hook sleeps for 2 s before it aborts.
The veto is stored with the halt, so the next start runs no later block, and writes the bundle.

**Wrong guess.** This entry had rejected the delay because other threads would run beside a failed executor. But the thread keeps its locks and changes nothing more, so the others see only a pause just before the panic, which is a tolerated fault.

Still rejected:

- Catching the panic needs unwinding in release builds, and would roll back a half-written state.
- A veto from the panic hook would name the block that panicked, for which no result exists to compare, and would turn every panic into an accusation.
- Without the overlap, each block waits for the slower executor, which costs throughput on every block.

The veto is missed if the other executor lags by over 2 s, or if the wrong block is replayed without signature checks and also has an invalid signature. The first fix then applies.
A bug in finalization still makes every validator exit, on purpose: the alternative is to publish a wrong finalized block ([planted-bugs.md](../planted-bugs.md)).

**Cost.** A few blocks after a start do not overlap. A node that panics restarts 2 s later.

**Tests.** `a_restart_executes_its_unconfirmed_blocks_one_at_a_time` and `the_veto_does_not_wait_for_an_executor_that_has_stopped_in_a_later_block`.
No test covers the hook's delay. A patched build showed it on four processes: the primary panicked in the child of a wrong block while the auditor slept for 0.5 s, a peer reported the veto, and the next start was halted at that block.
