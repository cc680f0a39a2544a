# The Rust examples failed on a private node

**Found by** a model that added them to the test of the manual behind a private gateway.

**Symptom.** Neither example could trust a private gateway. With that option, `wallet` paid and then exited with an error, because it read the payee's balance with the payer's key. It also took the payee's account from an unverified read.

**Fix.** Both read `MESA_TRUST_NODE`. `wallet` finds the accounts with `get_verified_account`, and reads the payer's balance.

**Tests.** `test_rust_programs_pay_once_across_the_pruning_of_a_payment` and `test_example_bot_follows_a_fill_after_its_first_token_has_expired`.
