# Rust's `get_verified_account` returned a forged balance

- **Found by** a model tester of the clients.
- **Symptom.** One validator withheld the account's proof and altered `getWallet`. The result had its balance, held amount and frozen flag.
- **Cause.** Without a proof, the other validators confirmed only the owner and the asset.
- **Fix.** That path now marks the amounts as hidden. If the node showed them, `get_verified_account` confirms them as `get_verified_balance` does. Python has no such path.
- **Cost.** One more round of reads for a client's own account on a private node.
- **Test.** `verified_account_has_a_confirmed_balance`.
