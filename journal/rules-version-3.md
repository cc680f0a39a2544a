# Rules for banks, market makers and validator changes

## Problem

Tried from the docs as a bank would use it, Mesa had no way to pay a customer's fee, freeze an account, recover a key or split the operator's key, and a UUID was one byte too long for a reference.
A market maker had no reduction, fill-or-kill or order expiry. Two constraints shaped every design: a stored state keeps its hash, and a plain transfer gets no larger or slower.

## Decisions

| Feature | Chosen | Rejected, and why |
| --- | --- | --- |
| Sponsor | Transaction version 2: the first cosigner owns `fee_account` and authorizes nothing else | Letting any signer own `fee_account`: released clients cosign a settlement without checking that field, so a counterparty could charge them any fee. A sponsor that counts as a signer must inspect every instruction |
| Recovery key and several operator keys | One policy of up to seven guardian wallets and a threshold | A recovery key in the wallet record: 32 more bytes for each of 3M wallets, and every root changes. A list of operators covers neither the issuer nor the treasury |
| A missing approval | Fails and pays nothing | A rejection would make leaders track policies. Taking the fee would let a stolen key empty the account through fees |
| Freezing market funds | `freeze_seat`, a flag in the seat | Reading the wallet's accounts on each order: an undeclared access and a list walk on the hot path, and resting orders would still fill |
| A capture's reference | The sender repeats it | Storing it would grow the 32-byte hold, which is its own Merkle leaf |
| Fill-or-kill | A dry run over at most 256 orders, for a static cost of 1,000 | Up to 4,096 orders: a failure removes no order, so no earlier fee has paid for the scan |
| Order expiry | Seven bytes of padding; removed at the end of a block, and by the matching loop | The end of a block alone: after skipped slots, an expired order could be filled |
| New records in the hash | Hashed into two existing roots, once they exist | A longer preimage: one user's first policy would break the account proofs of every released client |

No record grew. A snapshot has version 2 only once the state has a policy or a governance record, so state sync works between releases until version 3 is active.

## What the tests found

- The first text let a set's first block schedule the next change, so the set's `min_fee` was never adopted. Both executors agreed on that; a test with an expected value found it.
- The auditor's overflow invariant vetoed a correct `place_expiring_order`. The first random history found it.
- Afterwards, `soak --transactions 60000000` ran without a difference.

## Cost for transfers

`benchmark --wallets 100000 --accounts 600000 --payments-only --block-size 4000 --blocks 20 executor --threads 1`, dev profile, seven alternating runs on 32 overloaded cores.
Each cell is the minimum / median / maximum of 42 samples, in ns per transaction.

| Build | Decode and plan | Run | Hash | With signatures |
| --- | --- | --- | --- | --- |
| Before | 213 / 305 / 450 | 83 / 138 / 199 | 189 / 262 / 420 | 1,295 / 2,493 / 8,080 |
| After | 230 / 321 / 1,353 | 89 / 142 / 217 | 198 / 275 / 410 | 1,342 / 2,633 / 8,166 |

Hashing, whose work per transfer is unchanged, differs as much as the other stages, so these runs cannot resolve less than about 20 ns. An earlier comparison had medians of 290 and 300 for decoding, and 130 and 130 for running.

## Limits

- A stolen key of a wallet that requires approval can still consume its nonces, until the guardians replace it.
- A wallet can trade between the freezing of its account and of its seat.
- An order whose expiry slot had no block stays in the book during the next one. It is never filled, but a post-only order that crosses it fails. [Version 4](rules-version-4.md) corrects that.
- Anyone can submit a validator's earlier approval again, which replaces its later one until that is submitted again too.
