# An interrupted capture was repeated with another reference

**Found by** a model tester of the clients.

**Symptom.** `hold capture --keep-remainder` was killed and applied. Once the gateway had pruned the hold's placement, the same command captured again.

**Cause.** A capture has its hold's reference only while a node proves that, so the two instructions differed.

**Fix.** The comparison with journaled transactions ignores a capture's reference, as it does the other fields that the user does not type.

**A regression,** found by a model tester of that fix. `resolve` reported an expired capture as `applied`, because another program had captured the same amount with another reference. Two references that are both present must now be equal. If one is empty, the captures still count as one, because a repetition looks the same. Test: `expired_capture_resolves_only_as_a_capture_with_its_reference_or_none`.

**The rest of it,** found by another model tester. If the hold had no reference, the expired capture still matched every reference. `resolve` now compares the other capture's reference with the hold's proven one. If that is pruned, the two still count as one, because the other machine may have read it earlier. The same test has this case.

**Cost.** In that case, `resolve` reads the hold's placement.

**Test.** `interrupted_capture_blocks_its_repetition_after_its_hold_is_pruned`.
