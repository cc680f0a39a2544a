# Timeouts used up the windows of a change in an unexecuted block

- **Found by** a model that read the rules of validator changes.
- **Symptom.** The executors stall, and a leader withholds the certificate of an acked scheduling block. In the consensus harness, timeout certificates then reached window 144, where the set starts. Once the certificate appears, C3 forbids every signature, and no block can finalize the change.
- **Cause.** C4 followed an acked block only after its execution had shown a change.
- **Fix.** An acked, unexecuted block implies the earliest possible start, like a certified one. That alone slowed a network without any change, which reached window 106 in an hour, because nothing executed an acked fork. Such blocks now run once C4 applies, and no earlier, since each rolls the executors back.
- **Cost.** Timeouts grow if an acked block stays uncertified and unexecuted for over 60 windows. No format or message changes, and older builds only time out sooner.
- **Still open.** Until the change is finalized, a dead leader costs the doubled timeout: about 50 s after a stall of 400 s. Resetting the doubling would let three stalls use up the windows.
- **Tests.** `crates/consensus/tests/set_changes.rs`, with one test for each half of the fix, and `known_issue_a_dead_leader_repeats_a_stall_that_preceded_a_change`.
