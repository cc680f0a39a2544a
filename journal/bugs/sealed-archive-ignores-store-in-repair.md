# A sealed archive did not repair a damaged block that its history store had

**Found by** a model tester of the operator's tools.

**Symptom.** After one sector of its history was zeroed, a sealed archive stayed `repairing`. It refused 10 of 805 payments and the statement of their account with `history_unavailable`, although its store had those blocks. No answer was wrong.

**Cause.** Only reads by height fall back to the store, and reads through an index do not. The repair asked only `source_addresses`, of which a sealed archive has none by default.

**Fix.** After the sources, every archive's repair takes the remaining damaged blocks from the store, downward in batches of 256. `verify_linked_blocks` checks each batch, with its receipts and confirmations, against a result hash from the archive's own blocks or checkpoints. Missing blocks are not copied, because the store serves those.

**Rejected.** Trusting the store's read path, as the tester proposed. It verifies no confirmation, and on an ended chain it can link a block to a source's checkpoint, which no repair may trust.

**Not covered.** If the damage continues above the store's end, only the blocks up to an own checkpoint among the store's last 256 are repaired. A gateway repairs through the state sync, and so only from its sources, until it prunes the damaged blocks itself. The repair also [stops at a lost object, and is slow after lost rows](repair-from-store-stops-or-repeats.md).

**Cost.** None without damage.

**Test.** `test_sealed_archive_repairs_damaged_blocks_from_the_store`. Its first version failed with and without the fix, because a sealed archive answers `chain_ended` to a read without `minContextSlot`.
