# Python could not capture a hold from before a recovery

- **Found by** a model tester of the manual. `build_capture` asked for an archive although `old_archives` listed one.
- **Cause.** It looked the hold's transaction up only on the current chain.
- **Fix.** It reads the record from the chain that consumed the nonce, as Rust does.
- **Tests.** `test_hold_and_balance_of_an_ended_chain`.
