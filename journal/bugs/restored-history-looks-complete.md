# An account's history on a restored chain looked complete

- **Found by** a model tester of the operator's tools.
- **Symptom.** `getHistory` ended with a null cursor, and `mesa history` printed an empty table, for an account with payments before the restore.
- **Cause.** Only `findTransactions` and `getFills` checked for a restore.
- **Fix.** Without `minHeight`, the pages of an account of the genesis have `previousChainId`. `mesa history` and the status page end with that chain, and Python's `iter_history` ends with `history_unavailable`. Statements and payouts name heights, so they are unchanged.
- **Rejected.** An error from the server, as in `findTransactions`, would fail `mesa history` of 0.3.0, and every oldest-first listing at its first page.
- **Cost.** Clients of 0.3.0 ignore the field, and still show the list as complete. A Python program that wants only this chain passes `min_height=1`.
- **Tests.** `a_restored_chain_refers_to_the_old_archive_which_answers_without_validators`, `test_a_history_from_before_a_restore_ends_with_an_error`. With the earlier binary, the first got an empty table.
