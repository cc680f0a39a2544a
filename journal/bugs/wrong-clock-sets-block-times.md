# One wrong clock set block times

**Found by** model testers of history, of membership and of the core.

**Symptom.** With one of four clocks an hour ahead and another validator down, half of the blocks and payments were dated an hour ahead, and the time fell 10 times.
The same followed a validator change, and on a chain that began with one validator 9% of the stake sufficed. `mesa balances --at` then exported another time's balances.

**Cause.** The median counts blocks, but the fault bound counts stake. Shuffled rotations, demotions and later sets give a minority most of a window's blocks.

**Fix.** Headers name no leader, so readers cannot weigh them, and stored times must not change. The writer is fixed instead (`validator/src/leader_clock`): a leader measures the other
leaders' clocks from their proposals, and corrects its timestamp if a majority of the stake differs by over a second. It also raises its timestamp to the parent's block time, by up to 3 s,
so the remaining skew cannot make the time fall.

| Attempt | Result |
| --- | --- |
| The median of all leaders' timestamps | By reasoning, corrections sustain each other: clocks that are set right one at a time would follow the old error forever. Corrected timestamps are now odd, and are no samples |
| The latest sample of each leader | A backlog after a pause looks like clocks that are behind. A correction now needs two samples, 200 ms apart, that agree, and blocks in a burst are no samples |
| Only for backward corrections | Seeded chains showed a slow clock that a backlog corrected by too little |
| The least correction that over 1/3 of the stake reaches | That value may be another wrong clock's. A majority must now agree with the result |
| Counting a raised timestamp as agreement | A clock 2 s behind was never corrected. Reverted: a leader in doubt shows its true clock in its last slot instead |

**Cost.** No format or rules version changes, and stored blocks keep their times. A validator of 0.3.0 neither corrects nor marks its timestamps, so the fix holds once all have upgraded.

**What remained.** Leaders that lie, and on a chain that began with one validator a wrong clock that starts before it hears the others. Validators now [withhold their ACKs](forged-timestamps.md) from both.

**Test.** `leader_clock::tests`, with seeded stakes, clocks, windows and demotions.
