# `wallet recover` and `asset freeze` accepted a mistyped id

- **Found by** a model tester of the clients, by reading. A bank that guards many wallets and mistypes an id gives another customer's wallet to the new key.
- **Cause.** Only payees, guardians and issuers needed an address.
- **Fix.** These commands and `asset unfreeze` need one too. Scripts that pass ids need `--allow-wallet-ids`.
- **Test.** `wallet_id_of_a_stranger_is_paid_only_on_request`, whose freeze applied before the fix.
