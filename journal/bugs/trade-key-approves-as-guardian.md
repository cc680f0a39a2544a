# A guardian's trade key counted as its approval

- **Found by** a model tester of the ledger. A guardian's trade key sent a `noop` that the guarded wallet sponsored, and that wallet paid 20 fees without an approval.
- **Cause.** The sender counted as a signer whichever key it used. The specification had the same mistake, so both executors agreed.
- **Fix.** From rules version 4, a sender that used its trade key counts as a guardian only if it also cosigns. Admission applies that rule under every version, so before version 4 only a faulty leader can include such a transaction.
- **Test.** `a_trade_key_is_no_approval_of_its_wallet`, which also asserts that version 3 applies the transaction. `test_admission_refuses_a_trade_key_as_a_guardian_under_version_3` failed on the build before the fix.
