# Python's `get_verified_wallet` returned a replaced key

- **Found by** a model tester of the clients' proofs. One validator replayed a wallet and its proof from before a key rotation.
- **Cause.** No proof shows that a state is recent. Rust asks a second validator, and Python did not. On an ended chain, Python's `get_verified_balance` likewise accepted a state before the last block.
- **Fix.** Python has both of Rust's checks.
- **Tests.** `test_verified_wallet_refuses_a_replayed_key` and `test_hold_and_balance_of_an_ended_chain`.
