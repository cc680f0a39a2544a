# History left with the removed validators

**Found** as a documented limit, and reproduced by a model tester: a second change removed every holder of old blocks while their successor was `repairing`, and a removed validator exited again whenever it was started.

**Cause.** The handover ended after a count of slots, whatever the successors held.

**Fix.** A member's reply to a query for set proofs carries a confirmation only while its history is complete. A removed validator exits once members with over 1/3 of the stake have sent one, and a member that lacks history accepts removed validators. This needs no new message, and a 0.3.0 successor releases it as before. A removed validator cannot serve once its id is reassigned, so `submit-approvals` refuses that while the queried validator is `repairing`.

A refusal alone was the first idea. It misses the reproduced case, in which the commands talk to an old validator that is `ready`.

**Cost.** A removed validator runs until the backfill ends, and until it is stopped if the history is lost everywhere. The replies are not authenticated, so a faulty network path can release it early.

**Test.** `a_removed_validator_serves_history_while_its_successor_lacks_it` in `crates/cli/tests/recovery/replacement/liveness.rs`.

**A defect of the fix.** A model tester read that a release from an address that one member has now and another had before could count for the latter. It now counts for the current one (`a_reused_address_belongs_to_its_current_member`).
