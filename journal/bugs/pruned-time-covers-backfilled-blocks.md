# A dated statement of a backfilled period is refused (open)

- **Found by** a model tester of storage.
- **Symptom.** A longer, finite retention backfills pruned blocks. A statement from their period still fails with "the validator has pruned blocks dated up to".
- **Cause.** `pruned-range` has one time for all heights ever pruned. The highest time of the remaining gap is unknown without its blocks, and a guess could omit a misdated posting.
- **Remedy.** See [pruned block times](../../docs/older-chains.md#pruned-block-times).
- **Test.** `known_issue_a_partial_backfill_does_not_lower_the_pruned_time`.
