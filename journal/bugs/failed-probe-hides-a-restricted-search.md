# One connection reset made a restricted search report an absence

- **Found by** a model tester of the [check for restricted searches](unlisted-participant-finds-no-payment.md).
- **Symptoms.** `mesa transaction --reference` denied a finalized payment of the ended chain if the archive's connection broke at one request. With `--cursor OLD_CHAIN_ID/`, it printed an empty list without a warning.
- **Causes.** The probe was sent once, and every error but `forbidden` counted as unrestricted. The cursor's chain was not probed.
- **Fix.** The probe is retried, and fails unless the answer is a value, `forbidden`, `not_found` or `history_unavailable`. The cursor's chain is checked like any other ancestor.
- **Test.** `test_search_reports_no_absence_for_a_chain_that_knew_another_key`.
