# One validator could redirect a payment

**Found** by a model tester of the clients. A proxy named carol's account as bob's in `getWallet`. `transfer` and `payout` paid carol, and reported bob.

**Cause.** Transactions and receipts name accounts, and the lookup from a wallet had no proof.

**Fix.** An account proof holds the wallet and the asset, which never change. Payees, and the accounts in a draft's terms, are checked against one.

**Cost.** One proof per distinct payee, which waits for the next confirmation.

**Test.** `forged_account_redirects_no_payment`.
