# A frozen node delayed each of a payout's reads of pruned history

**Found by** a model tester of the fixes for [captures](payout-trusts-reference-of-capture.md) and [a short retention](payout-needs-a-minute-of-history.md).

**Symptom.** With one of four listed validators frozen, ten captures of pruned holds took 47 to 66 s. With a retention under a minute, a payout failed after 136 s with "cannot tell whether another payout of this wallet is running".

**Cause.** A read that no node can serve waits for every node. The search made two for each hold. The search for a reservation made one for each narrowing step, while pruning overtook its range.

**Fix.** `Client::connect_responsive_nodes` probes the nodes once, and returns a client without the faulty ones. The lookups of holds use it. The search for a reservation does so after a step that took 1 s, and then reads the wallet again.
Concurrent lookups would still wait once for each batch, and the error names the first available height only in its message.

**Cost.** One quorum round if a hold matches a row, and 2 s more if a node is faulty. An archive that answers over 2 s after the first node supplies no hold's reference, so that hold matches any.

**Tests.** `lookups_of_pruned_holds_exclude_a_partitioned_node`, where the previous binary asked that node in both passes, and `frozen_node_stops_no_payout_with_a_short_retention`, where it failed with the message above.
