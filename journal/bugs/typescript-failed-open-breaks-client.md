# A failed `Wallet.open` broke every other wallet of a TypeScript client

- **Found by** a model tester of the clients, with a custom `Signer` that threw or signed with another key.
- **Symptom.** Every later call of the client failed with that signer's error, and so did opening the wallet with a working signer.
- **Cause.** `Wallet.open` and `sponsorDraft` added the key before it had signed anything, the client kept a key's first signer, and a connection presents all tokens or none.
- **Fix.** Both first obtain and verify one token, and only then add the key. The next presentation uses that token, so the signer is asked no more often than before. A later signer of a public key replaces the earlier one, unless that is a `SigningKey`.
- **Rejected.** Removing the key after the failure, as the tester proposed, would still fail concurrent calls, and subscriptions rely on a list that only grows. Omitting the token of a failing key would make a page without that key's records look complete. So calls still fail while an added key cannot sign, and recover when it can.
- **Cost.** One more round trip to open a wallet with a custom signer. A call that runs concurrently with that `Wallet.open` does not have its key yet. A working key stays added if `Wallet.open` fails later, such as for a wrong address.
- **Tests.** `a signer that fails in Wallet.open affects no other wallet` and `a read fails instead of omitting a key that cannot sign, until its signer is replaced`. Both fail without the fix.
