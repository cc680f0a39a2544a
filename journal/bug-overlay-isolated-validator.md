# An overlay stalled because one validator had no usable neighbor

**Found** by a model tester of the core, with 67 validators, of which the last has only the neighbors 0 to 5. With those six disks lost, all 67 ran and nothing confirmed. With those six killed, it never caught up.

**Cause.** A start needs a neighbor's reply (R2), a neighbor without its disk gave none (R3), and its recovery needed that validator's vote. Blocks were requested only from neighbors.

**Fix.** A recovering validator answers a neighbor with the inverted nonce. That shows only that it accepts the process, and counts toward no quorum; an earlier build ignores it. After four failed range requests, a validator asks any member, directly.

Choosing distant peers whenever the neighbors are silent was rejected: the overlay consumes their signatures, so to the core they are usually silent.

**Still open.** A validator that starts, or restarts after a state sync, while all of its neighbors are down waits until one returns. Waiving the neighbor's reply after a timeout would let a second process with its key sign, because the core cannot tell a refusal from a dead neighbor. The transport can, but that does not suffice. To the starting process, these two cases are the same: its neighbors are down; or it is cut off from them while they run, connected to a first process.
Distant validators have no connection to that process, so they neither refuse the second nor can sign a refusal. Its signature in new certificates would reveal it, but a slow or paused process is in none.
So any rule that starts in the first case lets both sign in the second, unless every validator stays connected to over 1/3 of the stake, which the overlay exists to avoid. Waiting costs time, and signing twice is Byzantine.

**Cost.** None without faults.

**Test.** The two tests that end in `completes_the_quorum`, and `known_issue_a_validator_without_a_running_neighbor_cannot_restart`, in `crates/simulator/tests/simulator/overlay.rs`.
