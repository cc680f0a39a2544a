# Rules version 5: trade nonces, one freeze, and client fields

## A trade key could outrun its revocation

A trade key shared its wallet's nonces. [The earlier fix](bugs/busy-trade-key.md) gave key changes priority in the outbox and the packer, and made the clients sign up to 16,384 nonces ahead.
A faster key still won, an abandoned revocation could remove a later key, and a key could spend the funds for the revocation's fee.

**Rule.** A wallet has two nonce sequences, and its trade key can use exactly one. `grant_trade_key` gives it the trade nonces. A key from `set_trade_key` keeps the wallet nonces, and the owner then signs `revoke_trade_key` with a trade nonce.
The revocation names its key and is an exit. It consumes a nonce like any transaction, so statuses and proofs need no special case.

Trade nonces start at 2^52. The top bit of the `u64` was the first idea, but the API sends nonces as JSON numbers, which JavaScript rounds above 2^53. The history's index by (wallet, nonce) did not change.

| Where the second nonce is stored | Verdict |
| --- | --- |
| A new field of the wallet | 8 bytes in each of 200M wallets and in each copy of the state, for a feature that few use |
| A wallet record of its own for the key | The mempool and all lookups would stay as they are. But the sender would differ from the seat's owner, which released clients refuse in a receipt, and every rule that names a wallet would need an exception |
| A 24-byte hash of the key and the nonce in `trade_key` | No new table, but `getWallet` could no longer return the key |
| A longer policy record | Its leaf is the raw record, so a hashed leaf would be ambiguous with it |
| **A table of 32-byte records, keyed by wallet** | Chosen. Its root wraps that of the holds, the only one that no released client opens |

**Deleted:** the outbox's displacement and early sends, the packer's priority, and the nonce skipping with its fee budget and its special expiry, in both clients and the commands.
What remains in each is "revoke, then sign once more" for a superseded key change. Until a network approves version 5, it therefore has no way past a hostile shared key except a guardian's recovery.

**Not done.** A second grant of the same key does not start a new range of nonces. Executed transactions never repeat, but unexecuted and unexpired ones become valid again, as after `set_trade_key`.
A jump would break the rule that every lower nonce has a receipt, on which the proof of `superseded` depends.
No proof shows that a trade sequence is absent. A client that resolves an expired first revocation consumes its nonce with a failing one instead, which needs a fee.

## A freeze took several transactions

`freeze_wallet` freezes an account and its wallet's seats in every market of the asset. Listing the markets in the instruction would leave the race with a new deposit.

A wrong assumption: a registry write does not exclude all other transactions. The scheduler only joins the registry's writers, and runs the other components first. So the access list now joins a `freeze_wallet` to every market that the block uses.

A wallet can have 20,000 orders in each of 1,024 markets. Failing above a limit would let the holder prevent the freeze. The instruction cancels whole seats until it has reached 4,096 orders, and suspends the others, whose orders are then stale and leave at the end of a block.
A receipt thus has at most 25,121 events. The cost bound counts 1,025 of them, about 90 transfers, so the fee is 51 units.

## Salts and reservations

Transaction versions 3 and 4 end with `salt` and `reserved_nonce_count`. Every real field is undecodable for released clients, and unlike a new instruction it would be in every payment.
Such a client then cannot capture the hold, shows the payment as `unknown` without a counterparty, and does not see another payout's reservation.
So both clients always read the fields, and write them in transactions that need version 5 anyway. Other transactions get them with `uses_transaction_version_3`. Once no earlier client is supported, that becomes the default, and the declared reads can go.

## Evidence

The soak ran 61,197,509 random entries of versions 1 to 5 through both executors without a difference. Without the scheduler's new conflict, two tests in `tests/rules/freezing.rs` fail, but no random test does, so those two must stay.

Four validators of `ff3b092f` were upgraded one at a time and approved version 5, while the old and the new commands paid. Afterwards the old commands captured a hold, paid a payout and wrote a statement, and the old Python client traded with a shared key and read records with trade nonces.
A draft revoked that key after it had consumed another nonce. All validators were killed and restarted with a snapshot of version 3, and `mesa audit` passed.
One side effect: the old payout takes a trade nonce in the payer's history for a reservation, and waits until that transaction's expiry, 17 s in this run.

Payments are not measurably slower. The builds before and after the change ran alternately on 4 cores of an AMD EPYC with a load average near 100, so only the minimum is stable. Figures are ns per transaction: minimum / median / maximum.

| Stage | Before | After |
| --- | --- | --- |
| Decode and plan | 159 / 212 / 308 | 165 / 218 / 324 |
| Run | 67 / 107 / 164 | 69 / 107 / 157 |
| Hash | 304 / 446 / 631 | 289 / 402 / 522 |
| Signatures | 1,342 / 1,971 / 2,834 | 1,341 / 1,933 / 2,448 |
| Four mempools with their test ledger | 1,811 / 2,059 / 2,542 | 1,689 / 2,049 / 2,510 |

The first four rows are 140 runs of `benchmark --wallets 300000 --accounts 2000000 --payments-only --block-size 1000 --blocks 60 executor --threads 1`. The 6 ns in decoding are 0.3% of their sum.
The last row is 15 runs of the mempool tests' `Network` with 1,000 transactions per slot.

## Left as limits

- **A stolen key of a wallet that requires approval consumes nonces**, of either sequence, if a faulty leader packs it. Only a rejection would keep the nonce. Leaders would have to track every policy, and `set_guardians` would become a barrier in the makers' order, which is part of the lanes' wire format. No other record changes, and the guardians recover the wallet with their own nonces.
- **Replays raise a lane's limit**, and **many wallets fill half of the hold table**: see [bugs/unpaid-work.md](bugs/unpaid-work.md). Each now has a passing test of its bound.

## Found by the second reader

- **A trade nonce before version 5 took free block space.** Admission and the packer gave it the trade sequence under every version, while execution rejected it with `wrong_nonce`. One `noop` was in 245 of the next 300 blocks. Both now refuse it.
- **An ended chain cannot prove that a wallet's first revocation did not run**, because nothing can consume its nonce any more. An absence proof needs a table that is ordered by wallet, or a mark in the wallet record. The clients now accept the absence if the proven wallet record still has the revoked key, or with `trusts_node`. Test: `an_unsent_first_revocation_resolves_after_a_recovery`.
- **A payout reads its wallet's trades**, because their fees are in the fee account's history. Beside a key that had sent 6,500 requotes per second for 25 s, two rows took 5 s in EUR and 21 s in USD (development build, four shared cores). A transfer took 0.4 s, and every requote applied.
