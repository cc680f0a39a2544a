# A dated statement of a backfilled period was refused

- **Found by** a model tester of storage.
- **Symptom.** A longer, finite retention backfills pruned blocks. A statement from their period still fails with "the validator has pruned blocks dated up to".
- **Cause.** `pruned-range` has one time for all heights ever pruned. The highest time of the remaining gap is unknown without its blocks, and a guess could omit a misdated posting.
- **Fix.** Each pruning also records the highest time so far after every 16,384 blocks and at its end, in `pruned-ranges`. The first of those that covers the gap applies. At 1,024 entries, the closest ones are merged.
- **What no fix covers.** For blocks that an earlier release has pruned, the disk has one maximum. If a backfilled block has it, every lower value is possible for the others, so that node needs [another one's record](../../docs/older-chains.md#pruned-block-times). An exact time for every height would be 8 bytes per pruned block, so the refusal still reaches up to the next entry.
- **Cost.** One more file of up to 16 KiB per pruning.
- **Test.** `a_partial_backfill_lowers_the_pruned_time`. The expected failure pruned 259 blocks at once, which is below the distance of two entries, so this one prunes twice. It could not have passed anyway, because its gap had a block with the highest possible time.
