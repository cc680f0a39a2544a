# A successor answered `not_found` for the receipt proof of a finalized payment

- **Found by** a model tester with the history checker.
- **Symptom.** `getReceiptProof` denied a payment of the ended chain, for which `getTransaction` answered `history_unavailable`.
- **Cause.** It had its own lookup by id, without the checks for a predecessor and for gaps in the history.
- **Fix.** Both methods share one lookup. A node that is behind makes the permanent error retryable, as for `getTransaction`.
- **Cost.** A node with pruned history also answers `history_unavailable` for an unknown id.
- **Test.** `successor_denies_no_receipt_that_the_ended_chain_may_have`.
