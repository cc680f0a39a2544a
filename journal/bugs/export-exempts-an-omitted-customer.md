# The export succeeds without a former customer that has earlier rows

**Found by** a model tester of the clients.

**Symptom.** After blocks whose removals the node [had not recorded](export-omits-former-customer.md), `export postings --guardian` exited with 0 and named no wallet, in three cases.

| Case | Cause | Fix |
| --- | --- | --- |
| A failover between two pages of a range left 16 of 61 debits | The feed reported the highest `completeAfterHeight` of the pages. The export took the first node's rows as proof that the second node knew the wallet | The feed also reports that the pages differ, and such rows prove nothing |
| The wallet named the guardian again after the read of those blocks and before the check, for example after a kill | The check read only the current policy | The cursor file keeps the tracked wallets from the first read of the gap until the cursor reaches the state of its last check. One that is in `newCustomers` in between is reported |
| Release 0.4.0 had exported the blocks of the removal | The command found no gap above the cursor, and dropped the wallet | The first check reports each former customer that has only rows of 0.4.0 |

**Cost.** Each case fails a run once, even if no row is missing.

- A customer who only changes its other guardians during the export of a gap looks like one who rejoins. Until the window closes, the cursor file lists each customer twice.
- The first run after the upgrade names the former customers that have a row. It already did so with a cursor below the node's upgrade. Release 0.4.0 omitted the removal's own block for each of them, and whatever else it had not read by then.

**Rejected.**

- Restarting a range whose pages differ may never end, because an evicting node raises its height with each removal.
- A check before the gap's first commit misses a wallet that joins, leaves and rejoins later.
- Starting a cursor of 0.4.0 with a gap would also name the wallets that leave after the upgrade, and whose rows the new command has written.

**Not detected.** A wallet that left and rejoined while release 0.4.0 exported, or [on a node of that release](export-omits-customer-on-old-node.md).

**Other clients.** Python's `getPostings` iterator yields only the rows and merges no heights. TypeScript has no such method.

**Tests.** `test_export_fails_once_after_a_failover_within_a_range`, `test_export_fails_once_for_a_rejoin_before_its_check` and `test_export_fails_once_for_a_removal_below_a_cursor_of_0_4_0`.
