# An overlay stalled because one validator had no usable neighbor

**Found** by a model tester of the core, with 67 validators, of which the last has only the neighbors 0 to 5. With those six disks lost, all 67 ran and nothing confirmed. With those six killed, it never caught up.

**Cause.** A start needs a neighbor's reply (R2), a neighbor without its disk gave none (R3), and its recovery needed that validator's vote. Blocks were requested only from neighbors.

**Fix.** A recovering validator answers a neighbor with the inverted nonce. That shows only that it accepts the process, and counts toward no quorum; an earlier build ignores it. After four failed range requests, a validator asks any member, directly.

Choosing distant peers whenever the neighbors are silent was rejected: the overlay consumes their signatures, so to the core they are usually silent.

**A start without a running neighbor** at first still waited for one. Waiving the neighbor's reply after a timeout would let a second process with its key sign: to the starting process, dead neighbors look like running ones from which it is cut off.
We concluded that no rule could tell these apart, which was wrong, because the other validators can. Each shares two neighbors with the starting one, and reports with the inverted nonce if it is connected to neither. A quorum of reports replaces the neighbor's reply, and counts toward no other quorum, so the fence of R3 is unchanged.

**Cost.** None without faults. If the neighbors and a first process are cut off together, the second process signs. It exits when over 2/3 of the neighbors' stake returns and refuses it. Until then the two count as one faulty validator.

**Tests.** In `crates/simulator/tests/simulator/overlay.rs`, those that end in `completes_the_quorum` or `until_they_stop`. `reports_of_unreachable_neighbors_need_a_quorum_and_replace_no_reply` tests the core. The exit has only a unit test.
