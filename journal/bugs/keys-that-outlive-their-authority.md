# A stolen key consumes nonces, and a trade key that is set again revives its transactions

**Found by** reading the manual's limits. Both stay [limits](../../docs/limits.md), because each fix changes a rule. This entry records those rules. Neither was built.

## A stolen key of a wallet that requires approval

A transaction without the approval fails with `approval_required` after it has consumed its nonce, so a faulty leader can supersede the wallet's payments with it.

**The rule.** Make `approval_required` a rejection, which consumes no nonce. Nothing weaker helps: a failure consumes its nonce by definition, and every client's proof of `superseded` relies on that.

**Its cost.** A leader predicts that each packed entry consumes its nonce. After an unpredicted rejection, the wallet's later entries would be `wrong_nonce`. Free block space is no cost of the rule, as this entry once claimed, because `approval_required` already pays nothing. To predict the rejection, leaders would track each wallet's policy and its guardians' keys, and treat `set_guardians` as a key change, as [version 4](../rules-version-4.md#left-out) describes. No funds move today, a superseded payment is proven and can be repeated, and the guardians replace the key with their own nonces.

## A trade key that is set again

A transaction names its key and its nonce, but not the grant under which it was signed. If no later key has used that nonce, it is valid again after the same key is set again.

**The rule.** Let `grant_trade_key` raise the trade sequence's nonce to at least the first trade nonce plus 2^20 times the block's slot, which no earlier grant's pipeline has reached. Invariant 6 would then permit that step, and a nonce in the gap would be consumed without a receipt, which released clients cannot resolve.

**Why it is not enough.** A hostile holder can sign any future nonce in advance, and can sign again once its key is set. So the rule helps only against an honest program's delayed orders, which expire after 30 s by default. It does not cover a key that shares the wallet nonces.
