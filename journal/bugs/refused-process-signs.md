# A refused duplicate process signed again

**Found** by a model tester of validator changes. A paused validator was replaced, resumed, was refused by all peers, and signed beside its replacement when one peer restarted.

**Cause.** The refusal was only logged, and a running process never repeats rule R2.

**Fix.** A process that has passed R2 exits once peers with over 1/3 of the stake refuse it. Its next start waits in R2. A starting process does not exit, because peers also refuse it until its predecessor's connections time out.

**Cost.** Above 64 validators, the neighbors rarely hold 1/3 of the stake, so this does not apply there.

**Test.** `a_process_exits_when_its_peers_have_accepted_another_with_its_key` in `crates/cli/tests/recovery/replacement/liveness.rs`.

**Regression,** found by a model tester of the core. In an overlay, R2 can end while some neighbors still hold the predecessor's connection, so a validator that restarted during a partition exited as a duplicate. A refusal now counts only from two idle timeouts after the start. `a_second_process_with_one_key_is_refused_until_the_first_stops` asserts that, and `refusals_that_outlast_the_idle_timeout_are_reported` has its former assertion.
