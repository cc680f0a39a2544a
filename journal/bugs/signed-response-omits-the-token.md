# A signed response does not cover the caller's tokens (no bug found)

**Found by** a model that read the code. This entry is from reading too.

**Suspicion.** A listed node relays a signed request with fewer or other tokens, and passes the filtered answer for a complete one.

| Signed read | With other tokens |
| --- | --- |
| `getBalance`, `getBalancesAtHeight`, `getOrders`, `getHold`, `getHistory` | `forbidden`, or complete for the requested wallet or account |
| `getWallet`, `getBalances`, a record's balances | The signed result has `isHidden`. Keys, guardians and owners are never hidden |
| `getTransaction`, `getTransactionByNonce` | `forbidden`, never null. A filtered batch has an empty `transaction`, and confirms only an equal record |
| `findTransactions` | The signed result has `isRestricted`. No confirmation uses it |

**Verdict.** No filtered answer confirms an absence. A batch's record or a block receipt that is filtered for only some of the client's keys can confirm an equally filtered one. Each listed address counts as at most one validator, so that needs as many faulty addresses as the confirmation needs validators.

**Second reader** (another model, also by reading). I agree. I compared every caller of `confirm_by_stake`, `confirm_answer` and `identify_node` with `access/rules.rs`. The table lacks these signed reads, and none changes the verdict:

| Signed read | With other tokens |
| --- | --- |
| `getTransactionStatuses` | `forbidden` for an executed transaction, never `superseded` or `expired` |
| `getBlock`, `getHeaders`, `findHeight` | The compared fields are never hidden |
| `submit`, after a `forbidden` lookup | All events, and each hidden balance has `isHidden` |

A payout concludes an absence from `getHistory` of the payer's account. Each token that may read it also shows the payer's whole batch.

The faulty addresses in the verdict need not be validators: relays that hold no stake suffice. They can confirm a batch's record that lacks the payment to one of the client's two wallets. I found no command that concludes an absence from such a record, but a program could.
