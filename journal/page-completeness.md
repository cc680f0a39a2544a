# The completeness of a history page

**Problem.** Each record of `getHistory` was compared with the auditor before it was sent, and the postings inside a page had to follow each other. A record that the store had lost at either end of a page, or an account's only record, was noticed only by a sample. The closing balance came from the store, unaudited.

**Decision.** A page covers a range of locations, which its heights and its two cursors define. Its postings must lead from the balance before that range to the balance after it:

- The first is that of the preceding posting, or of the genesis.
- The second is the one at which the next posting starts, or the auditor's current balance.

The neighbors are searched from the range's ends, and not from the page's first and last record. Otherwise a record that a wrong range filter had dropped would itself pass as the neighbor.

| Rejected | Why |
| --- | --- |
| A second index in the auditor | It doubles the history's indexes. An earlier entry took it for the only way |
| A posting counter in each account and event | It would close the first limit below. It changes the account record, every proof and every receipt, and helps no earlier block |
| Verifying both neighbors' blocks with the auditor's code | Up to 4 ms each. A wrong neighbor hides an omission only if its balance is wrong by the same amount |

## Cost

One validator on 4 cores of an AMD EPYC, over loopback HTTP, after `mesa bench --wallets 30000 --accounts 200000 --rate 10000 --seconds 60`. Release builds of ff3b092f without and with only this change ran alternately on that directory. Each figure is one run's median of 300 sequential calls, or 60 in the last row, in ms. The host's load average was 70 to 110, so the differences in the second and the last row are noise.

| Page | Before | After |
| --- | --- | --- |
| An account without records | 0.27, 0.18, 0.34 | 0.42, 0.25, 0.27 |
| The first page of a random account with records | 3.8, 3.3, 2.7 | 5.2, 3.1, 2.5 |
| A random account, 11 old heights | 0.31, 0.16, 0.12 | 0.49, 0.21, 0.29 |
| One old record | 0.82, 0.98, 0.54 | 1.83, 1.40, 1.04 |
| 100 old records | 26.0, 25.7, 23.4 | 25.0, 21.5, 23.8 |

The check adds two index searches and reads at most four records, which took up to 1 ms. For an idle account, a query of a few heights now searches every run, as an unbounded one does. In a store test, that search took 2.7 µs over 1 run and 22 µs over 9 (medians of 301, small runs in the page cache). A month of blocks has about 27 volumes of at most 32 runs, so the estimate is a few ms, plus a disk read for each run whose page is not cached. No history of that length was measured. A page that reaches the genesis also waits for the verification of `genesis.snapshot` after a start.

## Limits

- Lost postings that are consecutive and sum to zero leave every balance right. Only a sample finds them.
- A side of the page is unchecked if the search for its neighbor ends at pruned or damaged history, or at a damaged `genesis.snapshot`. Refusing those pages would make a pruning validator refuse the oldest page of every account.
- `findTransactions` and `getFills` have no running total, so their completeness is only sampled.

The tests are in `crates/rpc/tests/server/completeness.rs`. They lose each of five postings in turn, under 216 combinations of heights, direction and page size.
