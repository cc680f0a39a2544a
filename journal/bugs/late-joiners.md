# Late joiners stopped the ledger

**Found** as a documented limit, and reproduced by a model tester: two changes each added a validator that had not started, and both then waited in rule R3 for a quorum that needed them.

**Cause.** The limit of 1/3 on joining stake counted only the change at hand.

**Fix.** `submit-approvals` also counts members that joined earlier and are down. The finding `down` now covers the members of a scheduled set too, so that it is present from the set's first slot. Genesis validators do not count: their initialized disks let them start late under R2.

Letting `--initialize` accept a joining key was considered. It would also cover approvals that bypass the commands, but a second use after a lost disk signs twice, and it helps only operators who change their procedure.

**Cost.** An operator must start or remove such members before adding more stake. A validator reports a peer as `down` only after three observations, so one that has just restarted reports nobody. Above 64 validators, a member that is no neighbor shows only once it is demoted.

**Test.** `a_change_is_refused_while_an_earlier_joiner_has_not_started` in `crates/cli/tests/recovery/replacement/liveness.rs`.
