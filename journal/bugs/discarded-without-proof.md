# After a restore, `resolve` discarded an applied payment

**Found** by a model tester of the clients. One validator answered `getTransactionByNonce` with null, `resolve` reported `discarded`, and the repetition paid twice.

**Cause.** A successful lookup counted as a proof that the restored state had not consumed the nonce. With `--old-archive`, the nonce came from an unproven `getWallet`.

**Fix.** Both now prove a receipt on the new chain with that nonce or a lower one.

**Cost.** A `noop`, if the wallet has not reached the nonce since.

**Test.** `transaction_of_a_restored_chain_is_discarded_only_by_a_proof`.
