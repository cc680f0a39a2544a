# One damaged result stopped the backfill of all earlier blocks

**Found by** a model tester of the archive and backfill fixes.

**Symptom.** After a validator had been removed, one changed bit in the only holder's history kept a new validator from every block below it.

**Cause.** The [fix for forged receipts](retired-keys-forge-receipts.md) links results, which have no copy in the log. Blocks below a lost link needed a proof of its absence: denials from every id, which a removed validator never sends, or from a quorum with complete history, which excludes the damaged holder.

**Fix.** A result also counts as lost if every id has been asked, none supplies it, and a quorum denies it, `repairing` validators included. Pruning still needs the full proof.

The tester also read that, above a restart plan's slot, the holders of unlinked blocks were counted only among the connected peers, which in an overlay have under 1/3 of the stake. All members are now asked for those blocks.

**Cost.** While the only holder of a result is unreachable and a quorum denies it, confirmations and the restart plans suffice below it, so retired keys could forge those blocks.

**Tests.** `a_damaged_result_stops_no_backfill_of_earlier_blocks_although_a_removed_validator_sends_no_denial` and `below_a_header_that_no_holder_has_a_validator_that_is_not_connected_supplies_blocks`. Without the fix, neither stores a block.
