# A statement no longer added up its own text

**Found** by a model's review of the history for weakened checks. Commit 37efbd1 had deleted the reconciliation and its test, as a comparison of local code with itself.

**Cause and fix.** The running balance covers the postings, but not their formatting, their escaping or the summary's totals. The check is back: each row is parsed as it is written, and a file is read again before it is published.

**Cost.** One more pass over the file.

**Test.** `each_altered_statement_is_refused`.
