# New peer addresses applied before their set started

**Found** by a model tester of validator changes. After a change moved all validators, two restarts during the delay stopped the ledger.

**Cause.** The peer table and the queries for set proofs used only the latest scheduled address.

**Fix.** Both use the last two distinct addresses of the key, newest first. Switching at the set's first slot was rejected: a lagging validator cannot see that slot, and operators cannot move at one instant. The handshake is part of each attempt, because another validator may listen on one of the addresses.

**Cost.** A peer that has not moved yet is reached after one failed attempt, at most `connect_timeout_ms` later.

**Test.** `validators_reach_each_other_until_they_move_to_their_new_addresses` in `crates/cli/tests/recovery/replacement/liveness.rs`.
