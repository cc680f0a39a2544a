# A gateway installed no snapshot while half of the validators were down

**Found by** a model tester of the core.

**Symptom.** With 83% of the stake running, a gateway whose next block was pruned stayed behind, and its log did not say why.

**Cause.** The state sync never learned that the gateway had been current. It also took later validator sets only from a majority by count.

**Fix.** That flag is shared with the follower. A node that trusts its stored sets also takes their successors from over 1/3 of their stake, which could already choose its tip. The reason for waiting is logged.

**Cost.** None.

**Tests.** `a_gateway_that_misses_a_change_installs_a_snapshot_while_half_of_the_validators_are_down`.
