# A second signer of a key broke the first wallet of a TypeScript client

- **Found by** a model tester of recent fixes. It was a regression of 7fa7e6be, and never released.
- **Symptom.** A wallet was opened with one custom `Signer`, and again with another of the same key, which was locked later. At the next token renewal, the first wallet's calls failed with the second signer's error, even if the second `Wallet.open` had failed.
- **Cause.** A verified signer replaced the earlier one of its public key.
- **Fix.** `Wallet.open` and `sponsorDraft` keep the earlier signers as fallbacks. The signer that last succeeded is asked first, and the next one after an error, an invalid signature or a timeout. Only `addAccessKey` and a `SigningKey` replace signers.
- **Rejected.** Keeping only the first signer, as before 7fa7e6be, breaks the second wallet once the first signer is locked.
- **Cost.** A client keeps at most 16 signers per key. One that never answers costs one token timeout.
- **Test.** `another signer of a key signs its token if one fails or does not answer`, which fails without the fix.
