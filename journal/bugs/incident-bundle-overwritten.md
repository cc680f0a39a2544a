# A second veto overwrote an incident bundle

**Found by** a model tester of the ledger. A validator halted at one slot on two builds with different bugs, and only the second bundle remained.

**Cause.** The file was named by its slot and truncated on creation. Each restart on the uncorrected build also rewrote the only copy in place.

**Fix.** An identical bundle is not written again. Another one takes the next free number, and is renamed into place after its fsync.

**Cost.** None. **Test.** `a_later_veto_of_the_same_slot_keeps_every_earlier_bundle`.
