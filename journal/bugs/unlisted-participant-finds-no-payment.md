# A search with a validator's key denied a payment of the ended chain

- **Found by** a model tester of the [sealed archive's participants](sealed-archive-access.md).
- **Symptom.** `mesa transaction --reference` said that no confirmed transaction had the reference of a finalized payment.
- **Cause.** The key was a participant only on the successor, so the private archive filtered the search to an empty page. The command checked only the wallets of its keys, and that key has none.
- **Fix.** If an archive restricts a search that the successor does not, an empty search fails with that cause, and any other prints a warning.
- **Test.** `test_search_reports_no_absence_for_a_chain_that_knew_another_key`.
