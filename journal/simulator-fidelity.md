# What the simulator and the model checker run

**The guard.** The simulator imitated the guard's events, so no seed ran its fork switches, vetoes or tie-breaks. The imitation also differed: it forgot other forks, and never found a changed result in a re-run.

| Option | Outcome |
| --- | --- |
| Run the whole guard with real executors | Rejected on paper: threads make runs nondeterministic, and each process needs a snapshot file |
| A state machine that returns commands | Rejected on paper: a fork switch can nest a tie-break, so it needs explicit continuations, and a rewrite of the most critical code |
| **The same code, generic over its executors** | Chosen: `guard/src/decisions.rs`. Simulated faults now only falsify a result, and the real code decides what follows |

The guard's pipeline and divided signature checks are still not simulated.

**Cost by size.** Real blocks of 1.3 MB take too much host CPU in a test. Padding has no feedback, since a missed window does not enlarge the next block.
So a simulated transaction can weigh as much as 500 real ones, and the real mempool builds the backlog. Packing, fsync and execution cost 4, 6 and 7 ms per MB. Only the fsync figure is a measurement; the others are estimates.
With 16 validators, p99 is 46 ms at 500,000 tx/s, and 330 ms over 2 s at 900,000. Link bandwidth is not modeled.

**Rules versions.** Under the shuffled schedule the model's validator leads within the bounds, and its slot reservation multiplied the largest search from 765,937 states to 3,242,777.
No ACK, vote or TIMEOUT of the model reads the reservation, so the fingerprint omits it. Without restarts, every version then has the same state count, which the test asserts.

**Limits that were set for 20 ms slots.** Two were scaled to 16 ms slots. The steady state's longest latency of 45 ms would scale to 36, but it is 40 to 44: its network hops and CPU time do not shrink with the slot.
It stays, with a new p99 limit of one slot plus the same 25 ms.
