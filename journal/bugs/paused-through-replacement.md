# A validator that was paused while its peers were replaced never caught up

**Found** by a model tester of validator changes. It refused its new peers as unknown keys, and asked only dead addresses for set proofs.

**Cause.** Proofs were only pulled, from known addresses.

**Fix.** Every 5 s, a member sends its peer port to some unconnected peers, as a query with the top bit set. A stalled receiver asks that port of the sender's IP address for proofs, which it verifies as usual. An earlier build reads the request as a set number and answers with no proof. Pushing the proofs was rejected: the port would have to read large messages from anyone.

**Cost.** A member behind an address translation whose outgoing address differs from its listening one cannot help this way, so `bootstrap_peers` remains the remedy there. Anyone who reaches the peer port can make a stalled validator send one query back to a port of the sender's address.

**Test.** `a_validator_that_was_paused_while_all_its_peers_were_replaced_catches_up` in `crates/cli/tests/recovery/replacement/liveness.rs`.
