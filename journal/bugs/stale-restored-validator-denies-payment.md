# A stale validator of a restored chain denied a finalized payment

- **Found by** a model tester of stale reads.
- **Symptom.** `getTransaction` answered "this chain has no further such transaction", with `isPermanent`, for a payment that the other validators had finalized.
- **Cause.** A restored chain reports an absence as a permanent gap, and the check for staleness knew only null values and `not_found`.
- **Fix.** A stale node replaces that error of `getTransaction`, `findTransactions` and `getFills` too. There is no cost.
- **Test.** `stale_validator_of_a_restored_chain_denies_no_transaction`, which got `history_unavailable` before the fix.
