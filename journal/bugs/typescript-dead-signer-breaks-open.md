# A dead first signer broke `Wallet.open` with a working one

- **Found by** a model tester of recent fixes. It was a regression of [f417e5da](typescript-second-signer-breaks-wallet.md), and never released.
- **Symptom.** On a private node, `Wallet.open` with a new signer of a key failed each time if the first signer had switched to another key, and once, after 30 s, if that no longer answered.
- **Cause.** The new signer was asked second, and an invalid signature counted as success.
- **Fix.** The new signer is asked first, and every token's signature is verified. The oldest signer is never evicted, so that short-lived signers cannot displace it.
- **Failed attempt.** Keeping the signer of the last presented token instead. A short-lived one took that role at a renewal, and the first wallet lost its signer.
- **Cost.** One signature check per token. If the newest signer stops answering, the earlier wallet's calls wait for one token timeout, and can fail once. Any signer but the oldest can be evicted by 15 later ones, or [while it signs](typescript-evicts-the-signing-signer.md).
- **Test.** `a new signer is asked first, and an earlier one after invalid signatures`, which fails without the fix.
