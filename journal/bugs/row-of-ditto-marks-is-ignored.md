# A payout ignores a row of two ditto marks

**Found by** a model tester of the commands.

**Symptom.** A file with two columns and the row `","` passed a dry run without that row.

**Cause.** The row is valid CSV for one cell that holds the delimiter, and the payout skips it.

**Open.** No fix was tried.

**Test.** `test_known_issue_payout_omits_a_row_of_two_ditto_marks`.
