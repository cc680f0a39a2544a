# Searches on a restored chain omitted earlier records

- **Found by** a model that fixed the empty lookups of a restored chain.
- **Symptom.** `getFills`, and a `findTransactions` with a match, ended with a null cursor although the previous chain may hold more records.
- **Cause.** Only an empty first page of `findTransactions` checked for a restore.
- **Fix.** As at pruned history, the last page has a cursor, and the next call fails with `history_unavailable`. `getFills` does so only for a wallet with a nonce above 0 in the genesis.
- **Cost.** A program that reads these lists to their end on a restored chain must handle that error.
- **Test.** `records_of_a_previous_chain_are_not_reported_as_absent`.
