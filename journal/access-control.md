# Access control

## Problem

Anyone who could connect could export every balance: 500,034 wallets took 39 s. A stranger's statement showed a salary and an employer.

## Tokens

| Option | Result |
| --- | --- |
| A node issues a token under a shared secret | Not built. Forty operators would have to share and rotate the secret, and any of them could mint any wallet's token |
| A node signs the token with its own key | Not built. Every node would need the list of all gateways' keys |
| **The client's key signs a JWT** | Chosen. Nodes share nothing and store nothing. `jsonwebtoken` verifies it with the `aws-lc-rs` that TLS already uses |

A token names a key, not a scope. The node looks up what that key may see in the confirmed state at each request, so no revocation list exists, and a bank with 500,000 customers needs one token.
The signed text starts with `ey`, and a transaction's message with `0x04`, so neither can pass as the other.
The zero key needed its own refusal: it is every wallet's absent trade key, and has a small order, so anyone can sign for it.

Clients present tokens only after `unauthorized`, which also covers renewal. That needs no timer, and costs a public node or an earlier release nothing. A private connection pays three round trips once an hour.
Limits follow the key only if it has a wallet, because keys are free and each would otherwise get its own share.

## Leaks

A filter on methods was the first plan. Going through each answer found more:

| Leak | Decision |
| --- | --- |
| A receipt has the payee's new balance, so a payment of one cent reads any balance. A payee can also resubmit the payer's bytes | Hide other parties' balances in every record, after the comparison with the auditor |
| An account proof has three neighbors in plain text | Participants only |
| A receipt proof has the whole receipt | The second plan allowed those of a wallet's `noop`s and failures. That is wrong too: a `noop` directly before a payment has that receipt's hash as its sibling, and the balance is its only unknown field. Participants only |
| `receipts_hash` of a block with one payment has two unknown balances, and a block with one `noop` gives the treasury's. `result_hash` covers it | Hidden in `getBlock`. This also rules out confirmations for wallets, since they sign `result_hash` |
| A block receipt has everybody's expired holds | Only the reader's events stay |
| A payroll batch has every payee's amount and reference | A payee gets its own events, without the bytes |
| `trades` names both wallets | Hidden in others' trades |
| A subscription to an account that does not exist yet | Refused |
| A proxy that reuses its connection would pass one client's token to the next | Credentials last for one HTTP request |
| `/lookup` on the monitoring port, and the gateways' feed | Loopback only, and participants only |

The trial attacks are reasoned, not run.
A hidden balance is `"0"` with `isHidden`, instead of an absent field, which would have changed the type of `balance` for every program. An answer that can hide something therefore needs a token, which no earlier client sends.

## The cost: wallets lose their proofs

The commands proved the payee's account, the decimals, the fee and each outcome. On a private node they now need `--trust-node`, or the same answer from over 1/3 of the stake.
`getStateProof` keeps that change small: the wallet and catalog paths hold no balance, and lead to `state_hash`, so one comparison of that hash confirms them all.

Proofs for wallets need a rules version with hiding commitments: a salted hash as each account's leaf, and a salted hash per balance in receipts, with salts that only participants can derive. That was not built.
