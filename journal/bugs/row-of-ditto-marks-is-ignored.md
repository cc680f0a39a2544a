# A payout ignores a row of two ditto marks

**Found by** a model tester of the commands.

**Symptom.** A file with two columns and the row `","` passed a dry run without that row.

**Cause.** The row is valid CSV for one cell that holds the delimiter, and the payout skips it.

**Fix.** Below the header, a line without a payment is refused if one of its cells holds the delimiter and no text. The check precedes the trimming of cells, which would remove a tab. No option ignores that line.

**Cost.** None found: 61 variants of an ordinary file give the same results as before.

**Test.** `row_of_ditto_marks_is_refused`.
