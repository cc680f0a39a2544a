# One validator could redirect a payment

**Found** by a model tester of the clients. A proxy named carol's account as bob's in `getWallet`. `transfer` and `payout` paid carol, and reported bob. With six decimals in `getAssets`, 12.50 became 125,000.00.

**Cause.** Transactions and receipts name accounts, and the lookup from a wallet had no proof.

**Fix.** An account proof holds the wallet and the asset, which never change. Payees, and the accounts in a draft's terms, are checked against one.

The [decimals](unproven-decimals.md) have their own entry.

**Cost.** One proof per distinct payee, which waits for the next confirmation.

**Test.** `forged_account_redirects_no_payment`.

A payout to 10,000 distinct payees took 11.3, 19.6 and 14.5 s, against 7.1, 8.7 and 7.6 s before. That includes the [proofs of the history](payout-trusts-history.md), and has the conditions stated there.
