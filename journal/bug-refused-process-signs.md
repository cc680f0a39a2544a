# A refused duplicate process signed again

**Found** by a model tester of validator changes. A paused validator was replaced, resumed, was refused by all peers, and signed beside its replacement when one peer restarted.

**Cause.** The refusal was only logged, and a running process never repeats rule R2.

**Fix.** A process that has passed R2 exits once peers with over 1/3 of the stake refuse it. Its next start waits in R2. A starting process does not exit, because peers also refuse it until its predecessor's connections time out.

**Cost.** Above 64 validators, the neighbors rarely hold 1/3 of the stake, so this does not apply there.

**Test.** `a_process_exits_when_its_peers_have_accepted_another_with_its_key` in `crates/cli/tests/recovery/replacement/liveness.rs`.
