# One wrong nonce blocked a queue's store for good

- **Found by** a model tester of the clients' proofs. One validator added 1,000,000 to the nonce in `getWallet`. The queue stored that transaction, and no later worker could resolve it.
- **Cause.** A wallet took its nonce without a proof. Validators refuse a `noop` that far ahead as a temporary condition, and the resolution then never tried the proof of the expiry.
- **Fix.** Both libraries prove every nonce that a `Wallet` adopts. A resolution tries the proof of the expiry first if the nonce is over 2,048 ahead, and again before it gives up, so a store that is already blocked recovers.
- **Cost:** opening a wallet, and reading its nonce after a conflict, each wait for one block's confirmation. On a private node they need `trusts_node` or enough validators, as signing always did. That a trade sequence is absent still has no proof, but that lie only understates a nonce.
- **Tests.** `wallet_opens_with_a_proven_nonce_key_and_fee_account` and `expired_transaction_with_a_far_nonce_resolves_without_a_noop`, with their Python equivalents.
