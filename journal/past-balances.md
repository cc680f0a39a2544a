# Balances at one height

A bank that read 50,000 balances with `getBalances` got answers from 23 slots, so a payment between two of its customers could count twice or not at all.
It also could not ask for midnight's balances a minute later.

| Option | Why not |
| --- | --- |
| Raise the limit of `getBalances` | 1 MiB of request ends at about 120,000 ids. The comparison with the auditor must finish within 4 finalized blocks (40 ms), and the view stops the base state meanwhile |
| Pin a view for a client's session | A slow client holds every later block in memory. It does not survive a failover, and cannot go back in time |
| Serve the snapshots | Their heights are the validator's choice |
| **Derive each balance from the history** | Chosen. The server keeps nothing between calls, so any validator or archive continues an export |

Only the last was built. Every posting carries the balance after it, so the balance at a height is the one before the account's next posting, or the present one if there is none.
Both are compared with the auditor by the existing checks. That alone would miss a posting that the index has lost, so the last earlier posting, or the genesis balance, must give the same number.
Where that posting is pruned, only the sampled check covers this case. The history has no `held` amount, so the answer has none.

## Measurements

`mesa balances` against 4 local validators with 1M genesis accounts, in the dev profile. A shared 32-core machine had a load average of 50 to 70, and each figure is one run, so the comparison is rough.
In a profile of the first version, page reads and checksums came first. Each genesis balance read three pages, two of them for the table lengths, which are now cached.

| Export | Load | First version | Cached lengths |
| --- | --- | --- | --- |
| 10 wallets | 5,000 tx/s | 0.15 s | 0.03 s |
| 50,000 accounts, latest height | 5,000 tx/s | 8.4 s | 2.1 s |
| 50,000 accounts, height 1,000 of about 3,000 | 5,000 tx/s | 11.0 s | 2.5 s |
| 1,000,360 accounts | Idle | 43 s | 23 s |

50,000 accounts that were opened after the genesis took 0.4 s. All of this came from the page cache; a cold, long history was not measured.
