# Clients across a disaster recovery

Every recovery now ends a chain and starts a successor with a new chain id. That invalidates abandoned signatures, but it splits the history, and users would pay for it: `resolve` reached only the direct predecessor, a payout could not resume, a statement began silently at the new genesis, and a stored height skipped payments.

## Retryable errors

`OutcomeUnknown` was retryable, because Rust's match ended with `_ => true` and Python's base class defaulted to true. A program that followed the flag paid 2,500 instead of 1,250. The match is now exhaustive, and Python's default is false. `KeyChangeIncomplete` wraps an unknown outcome, so it is not retryable either. A call that signs returns no other error once it has sent a payment.

## Selecting the chain

A client without a chain id took the first answer, and asked the second address after 300 ms.

| Rule | Why not |
| --- | --- |
| The first listed node, however slow | One frozen node delays every connection, and one stopped node changes the chain |
| All nodes must answer and agree | One dead or lying node blocks every client |
| All that answer within a short time agree | Still a race, with a longer delay |
| A majority of the listed nodes that is not stale; else all that answer within 3 s agree | Our first choice. Of two nodes, one that was 3 s late still lost by timing |
| **That majority; else every node answers or definitely fails, and the answers agree** | Chosen |

A majority of the list does not depend on the order of the answers, and with three addresses a frozen node adds no wait to the vote. With two, a frozen node makes the connection fail after 3 s. Giving a tie to the first address would avoid that, but would hide a mixed list until the first node is down. A node that refuses connections is indistinguishable from an unlisted one, so only a chain id covers that case.

We looked for a chain that a command already knows, to spare users that failure. A key file records only a wallet id, which is why it works on a successor. The state directory has journals of every network that the user has reached, and just after a recovery it names only the predecessor, so it would select a dropped validator. Neither selects the chain.

A sealed archive has no vote, and an ordinary client refuses it. Our first idea was to serve it like any archive. But users list archives beside validators, and a failover would then have read the last balances as current forever.

That protected only our own clients: the previous release's `mesa balance` printed a sealed archive's balances as finalized. A `stale` field alone would not help, because those clients ignore it. So the archive follows the rule for stale nodes, and answers state only with `minContextSlot`.

Two more cases depended on which nodes were up. Dropped validators could be the listed majority, so stale nodes now form none. And `statement` or `balances` fell back to a listed sealed archive while the successor was down, with only a warning, so an ended chain is now used only if every listed node answers.

## Proofs of an ended chain

The last blocks may be acked only, and no vote finalizes them. In four runs that killed four validators during a payout, the recovery ended 1 to 4 blocks above the last confirmation.

| Proof | Why not |
| --- | --- |
| A confirmation | The last blocks have none, and lost blocks keep theirs |
| Result hashes up to the successor's genesis | 128 bytes per block, which is 1.1 GB for a day-old receipt |
| A confirmation at or below the last height | A recovery can end at an acked block although another was confirmed at that height |
| **Hashes for the last 64 blocks; else a confirmation at or below a confirmed block that hashes link to the last one** | Chosen |

The third case is real. Our own test restarted a validator after a recovery, and in 3 of 6 runs it confirmed another block at the last height. The archive refused, correctly, and the test had to change.

The successor's genesis is unsigned, so a client pinned to the ended chain never accepts a node's word for the last hash. It only reports the successor's id.

## Resolving payments

A transaction applied exactly if the sender's last nonce is above its own and that nonce's receipt is its own. This needs no key and no `noop`, and works at any depth, because each genesis names the previous chain's last block. It replaces the proof by a `noop` on the successor, which could show only the unpaid case.

A journal's recorded endings do not count on an ended chain, since a recovery can lose confirmed blocks. A payout copies its proven rows and its `--pay-again` confirmations into a journal of the successor. Its search for earlier payments then covers the ended chains too, because another machine may have paid a row there. No validator confirms that search, so it needs `--trust-old-archive`. `--trust-node` alone would also give up the check on the current chain.

We first copied only the journal's latest confirmations. But a completion clears them, and a later run omits the rows that were paid by then. In 2 of 8 random runs, a completed `--pay-again` payout therefore refused to pay its lost rows. A lost row now gets back the confirmation under which it was sent, with the same cutoff.

The libraries tell a transaction's chain by its signatures. A stored encoding that is decoded with the successor's id has another transaction id, and would otherwise look superseded by itself.

## Cursors

The comparison of block ids and slots only served the restart that kept the chain id, so it is deleted. A pinned chain id is no substitute for one in the cursor: operators update the pin and keep the stored height. Chains with a version 1 genesis still accept bare heights, because their released clients and validators know no other form.

## Measurements

One validator and a sealed archive on four shared cores, over loopback, in the optimized test profile, at a host load average of about 120. One account's history is a payout of the given size. Three runs each, in ms:

| Command | 100 rows | 100,000 rows |
| --- | --- | --- |
| `resolve` of the first and the last transaction | 39, 47, 35 | 85, 60, 56 |
| `statement` of everything | 380, 356, 355 | 10,329, 3,024, 3,240 |
| `statement` of two postings around the recovery | 344, 371, 349 | 348, 343, 340 |
| `payout` again, which proves every row | 51, 56, 53 | 9,015, 9,420, 8,880 |

A statement waits about 330 ms for the successor's finalized balance. Our first resumed payout asked for one proof per row, and each made the archive hash a block of 2,048 receipts: 55.6 s for 20,000 rows, in one run. One proof per block is 30 times faster per row. The Python client still asks for one per transaction.
