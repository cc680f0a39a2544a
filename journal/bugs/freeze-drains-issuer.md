# A freeze drained a small issuer

**Found by** a model tester of the commands, in the fix of [the missed deposit](freeze-misses-deposit.md). No release has it.

**Symptom.** With 20 markets and funds for 10 fees, `asset freeze` spent everything, waited for an expiry and failed. `asset unfreeze` was then refused.

**Cause.** Both sent a transaction for every market of the asset, without a check of the funds.

**Fix.** An unfreeze covers only the listed deposits: an omitted one stays frozen, and `--market` reaches it. A freeze adds the other markets only if all its fees are at most half of the available funds, and warns otherwise.

**Cost.** After that warning, the list of deposits is one validator's word. It is still read again after the account's freeze.

**Test.** `markets_without_a_deposit_leave_the_issuer_funds_to_unfreeze`, which fails with the previous binary.
