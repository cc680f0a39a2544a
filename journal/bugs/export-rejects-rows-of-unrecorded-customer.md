# Open: the export rejects its uncommitted rows of a customer whose removal the node lacks

**Found by** a model tester of the export, shortly before release 0.5.0.

**Symptom.** `export postings --guardian` was killed with uncommitted rows of a customer, who then left. On a node [without that removal](export-omits-former-customer.md), each restart failed with "has bytes that are not this export's rows". A soak with `SIGKILL` had this 15 times in 60 s, and never on a node with a complete record.

The message names a false cause, and its remedy removes correct rows, which that node never sends again. The next run names the wallet only if the cursor file tracks it. After `--after-height`, a wallet with only uncommitted rows is not tracked, and the run succeeds with a warning.

If the replay has no row at all, the first restart names the wallet and advances the cursor, and each later one fails as above. A node with the record cannot replay the rows after that.

**Cause.** [`are_rows_in_replay`](export-rejects-its-uncommitted-rows.md) needs each uncommitted row in the replay, which omits the former customer. Release 0.4.0 truncated such rows without a check.

**Not tried.** No fix was attempted, because no time was left to test one. The tester proposed a separate error for a well-formed row at or below the feed's `completeAfterHeight`, which names the wallet and says to keep the rows.

**Remedy.** Move the bytes after `output_bytes` elsewhere, keep the former customer's rows, and repeat the command.

**Test.** `test_known_issue_export_rejects_its_uncommitted_rows_of_an_unrecorded_customer`, which also runs the remedy. It restores an earlier cursor file instead of killing the command.
