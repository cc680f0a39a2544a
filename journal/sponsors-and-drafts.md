# Sponsors outside the executors

## Unpaid block space

A sponsor with one fee's worth of funds could sign for thousands of wallets, each of which passes a check of the balance.

| Option | Result |
| --- | --- |
| Reserve pending fees per sponsor in the outbox | Chosen. One map that is empty without sponsors. The sponsor's own transactions share the reservation |
| Give the sponsor an allowance of unconfirmed entries | Not built. One unpaid entry would cut all of a bank's customers to one transaction per confirmation, and each fee would earn two allowances |
| Drop a drained sponsor's unsent transactions | Not built. They reach the lane within milliseconds, so it would catch only those beyond a sender's allowance, which are dropped already |

Validators reserve separately, and a sponsor can empty its account after admission. So some entries can still go unpaid. They use up the sender's allowance,
which keeps the bound of 16 per paid fee: 10 new wallets with 1,000 transactions and an empty sponsor got 160 entries into blocks.
A transaction that lacks its guardians also pays nothing, so admission refuses it.

The recovery of a sponsor or cosigner has its senders' packed entries rejected without a fee. Only their origin revoked their allowance, so they could repeat this at every validator.
Now each validator revokes it at an `unauthorized_key` entry that has the sender's key and next nonce: a second origin gets 10 entries of 10 wallets packed instead of 160.
The first guess, that one honest origin allowed any number of repetitions, was wrong, and its test passed without the fix.

That rule let a leader revoke any sponsored wallet's allowance, because the sender's signature does not cover the sponsor's authorization. One altered entry had the origin drop 984 of 1,000 accepted transactions.
In the mempool's test network, a saturating wallet fell from 874 transactions per slot to 810 with one such block in 160, to 252 with one in 16 and to 38 with one in 12.
The rule now also needs a recovery of a cosigner within the last 256 to 512 blocks, during which a leader can still do this. The same runs give 858, 710 and 661.

## One file for every signer

Settlements already had a file of a body and signatures. Sponsors and guardians need the same, so it became `Draft` in both clients, and `mesa settle` lost its own copy.
A callback to a remote signer would let a `Wallet` fill nonce gaps by itself, but every caller would need a transport. A draft takes the chain's next nonce instead, which leaves no gap.

## Lookups

A search by key scans the wallet table in pages. An index would take about 50 MB and a rebuild at each start on every validator (estimated), for a rare query.
Fills and the endings of holds got keys in the history index. A trader's key is not hashed, because anyone could craft a reference that collides with a busy market maker's hash,
and make one search read all of its fills.
