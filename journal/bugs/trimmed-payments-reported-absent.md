# A trimmed volume reported finalized payments as absent

**Found by** a model tester of storage.

**Symptom.** After a downgrade to 0.3.0, or with one flipped bit in `trimmed`, a `ready` validator answered `getHistory` and `findTransactions` with an empty page for the trimmed heights.
Without a retention, peers repaired the blocks and nothing indexed them, so the wrong answers were permanent.

**Cause.** A trim removed the expired runs from the manifest, whose heights still started at the old height. A height without a run has no index entries, and only `trimmed` said otherwise.
The rebuild of a run with heights on both sides of the trim dropped the lower ones in the same way.

**Fix.** An expired run loses its file and stays in the manifest, and a rebuild lists the trimmed part of its run without a file. A start skips the runs below the trim record.
A process without that record finds them damaged, answers `history_unavailable`, and rebuilds them once their blocks are repaired.

**Cost.** No format changes. Without the record, the validator is `repairing`, and pages of that volume's kept heights are unavailable too, until it is trimmed again, deleted or repaired.

**Test.** `trimming::trimmed_heights_are_unavailable_or_repaired_after_the_loss_of_any_file`. With the earlier `volume.rs` it fails with "a lookup at height 1 returned Ok(None)".
Its first version waited for the runs to shrink and timed out, because merges had left one run across the trim.
