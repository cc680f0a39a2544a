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
