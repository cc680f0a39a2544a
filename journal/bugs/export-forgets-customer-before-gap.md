# The export forgets a former customer before it reads a gap

**Found by** a model tester of the export's guardian filter.

**Symptom.** A customer paid and left while a gateway was down, and the gateway returned through a state sync. `export postings --guardian --follow` omitted the payment and kept running. This was a regression of [f95294c4](export-omits-former-customer.md).

**Cause.** The check reads the node's latest state, which can be above the cursor. It dropped each former customer, and reported it only for a gap that had already been read.

**Fix.** The cursor file keeps such wallets as `departures`, until the cursor has reached the height of the check and no gap awaits a check. A gap that continues above the cursor keeps the wallets that its node has selected.

**Cost.** The check does not know the height of the removal. So a gap that begins below the check's height fails a run once, even if the wallet's rows are complete.

**Test.** `test_export_reports_a_removal_above_the_cursor_of_its_check`.
