# One wrong fee account disabled a `Wallet` for the life of its process

- **Found by** a model tester of the clients' proofs. One validator named another fee account during `Wallet.open`, and the queue then reported `fee_unaffordable` without end.
- **Cause.** The wallet kept the unproven id, and so did `set_sponsor`.
- **Fix.** Both libraries prove the fee accounts and the keys.
- **Tests.** `wallet_opens_with_a_proven_nonce_key_and_fee_account` and `test_wallet_signs_with_a_proven_nonce_and_fee_account`.
