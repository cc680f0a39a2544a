# A validator without a restart plan backfilled abandoned blocks

**Found by** the author of the [fix for backfills](state-sync-takes-abandoned-blocks.md), with scripted peers.

**Symptom.** Below a header that no holder had, a validator that had started empty after the restart procedure stored a peer's abandoned blocks.

**Cause.** Nothing links those blocks to the stored chain, so confirmations sufficed up to the slot of the validator's own plan, and it had none. A second plan also replaced the first one's slot, although the first one's abandoned blocks lie below it.

**Fix.** It asks every validator id for the lowest slot of its plans, and uses the lowest answer. A quorum has applied each plan, so any quorum of answers has it; from rules version 4 on, fewer answers leave every slot in doubt.
Above that slot, peers with over 1/3 of the stake must supply the same block. Without that exception, one block that all validators have lost would keep an empty disk from the whole history since the restart.

- Requiring 1/3 of the stake for a report would stop a faulty validator from inventing a restart. But the plans disappear as disks are replaced, and an invented one only delays unlinked blocks that few hold. The warning names its sender.
- Release 0.3.0 ignores the request, which is why silence counts as "no plan" below rules version 4.

**Cost.** One new object on the Sync channel, and the optional `earlier_slot` in `restart-plan.json`. After a restart, unlinked blocks above its slot that at most 1/3 of the stake holds stay with their holders, and the validator stays `repairing`.

**What remains, and why no fix exists.** If release 0.3.0 ran the procedure, or no directory with the plan is left, no record of the restart exists. The validator then receives the same messages as on a chain that never restarted and whose only holder has genuine blocks, where it must store them.
`known_issue_a_backfill_takes_unlinked_blocks_if_no_validator_has_the_restart_plan` shows it.

**Tests.** The two new tests that start with `below_a_header_that_no_holder_has`; the first case was an expected failure before. `a_later_plan_keeps_the_slot_of_the_lowest_one`.

**Later.** Commit 29957fd9 ("Store only history that hashes link to a trusted result") ended the expected failure `known_issue_a_backfill_takes_unlinked_blocks_if_no_validator_has_the_restart_plan`.
