# After a restart, a segment with a damaged header was read only once

**Found by** a model tester of the restart procedure.

**Symptom.** A restart gave up blocks. Before the new chain reached their height, a second restart found a damaged segment header. The first export had the segment's blocks; `apply` and later exports did not.

**Cause.** A successor with an equal `prior_height` marks a segment that an earlier release has skipped. A segment whose records are all below its own `prior_height` got such a successor too.

**Fix.** A new segment's `prior_height`, which is only an upper bound, exceeds that of its predecessor unless that is 0.

**Cost.** No format changes. Segments that already have such a successor stay unreadable after damage to their header.

**Test.** `a_damaged_header_keeps_records_below_the_prior_height_of_their_segment`, which lacks the second record without the fix.
