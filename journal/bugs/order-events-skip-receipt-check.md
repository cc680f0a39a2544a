# Order events were sent without the comparison with the auditor

**Found by** a model tester of safety.

**Symptom.** With the fault `store:unhashed-code`, an order that had traded was reported as `discarded`.

**Cause.** Only records and postings were checked before sending. Order events, trades, fills and book deltas come from the same stored receipts.

**Fix.** Before the first such update of a block, all its receipts are compared with the auditor's, or hashed if the block is old. A check of only the selected receipts would repeat for each subscriber, and miss a receipt that lost its events.

**Cost.** One comparison per recent block, and one hash of each replayed block that has an update.

**Tests.** `market_updates_from_a_wrong_receipt_are_refused_at_every_age`.
