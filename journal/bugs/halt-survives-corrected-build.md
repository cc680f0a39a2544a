# A halt from a re-run survived the corrected build

**Found by** a model tester of halts. A false veto made the others re-run their unfinalized blocks, a shared bug appeared in the oldest, and a snapshot covered it. After two restarts on the corrected build, 3 of 4 validators were still halted.

**Cause.** A stored halt ended only if its block was replayed, or if the snapshot was above the confirmed height at the halt. That assumed a vetoed block above the confirmed one. A re-run can veto a block about 32 lower, or one on an abandoned fork.

**Fix.** After the replay, the halt ends if this start can never execute its block: the snapshot covers it, a reported block has abandoned it, or the log lacks it.
The tester suggested storing the block's height. That changes the signer state's format, and misses forks and halts that 0.3.0 stored.
Ending the halt is safe, because both executors still compare every block before a vote. The last case also covers a lead of the same tester: a halted start drops stored blocks once 128 confirmed ones wait.

**Cost.** In those cases an uncorrected build also resumes, and halts at the bug's next occurrence.

**Tests.** `consensus/tests/halts.rs` tries every vetoed block with every snapshot, during and after the tie-break.
The control of `a_snapshot_that_covers_the_vetoed_block_ends_the_halt` had an empty log, and so required a halt that nothing could end. It now has the block in its log.
