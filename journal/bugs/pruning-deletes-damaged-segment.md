# Pruning deleted a damaged log segment within the retention

**Found by** a model tester of the operator's tools, by reading.

**Symptom.** The first sector of the last segment was damaged. After the next start, a pruning validator deleted that segment at once, with every intact payload that its history read from it.

**Cause.** A segment's name has the highest height of the earlier segments, and pruning trusts it. A start that continues after damage took that height from the records that its scan could read. The history reads payloads by offset, without the segment's header.

**Fix.** After damage, the height is at least that of the history's last row, which the lengths of the `rows` files give.
Searching the damaged segment for records would not do: only batches have a salted checksum, so a payload could forge a height.

**Cost.** Such a segment may be pruned a little later than its records require. No format changes.

**Test.** `pruning_keeps_a_segment_with_a_damaged_start_while_the_history_reads_its_payloads` fails without the fix, because the segment is gone.
