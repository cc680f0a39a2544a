# `skip-nonce` enabled a draft instead of voiding it

- **Found by** a model tester of the wallet commands. One validator reported the nonce plus one while the draft was written.
- **Cause.** `prepare_draft` and `settle create` read the nonce without a proof.
- **Fix.** Both take the [proven nonce](unproven-nonce-blocks-queue.md). An old proof can only give a nonce that is already void.
- **Tests.** `drafts_take_the_proven_nonce` and `test_wallet_signs_with_a_proven_nonce_and_fee_account`.
