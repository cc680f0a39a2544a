# A validator without a quorum connection stayed ready

**Found** by a model tester of the environment. In a partial partition it followed the chain through one peer, and every finalized read failed.

**Cause.** Readiness tested only that the confirmed slot advances.

**Fix.** In a mesh, the state is `stalled` while the connected stake is not a quorum. An overlay reaches a quorum through its neighbors, and is unchanged.

**Cost.** None.

**Test.** `a_validator_that_follows_the_chain_without_connections_to_a_quorum_is_stalled` in `crates/cli/tests/monitoring.rs`.
