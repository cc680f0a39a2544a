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
