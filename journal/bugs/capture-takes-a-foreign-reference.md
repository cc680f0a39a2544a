# One node selected a capture's reference

- **Found by** a model tester of the clients.
- **Symptom.** A node named another wallet as the owner of a hold's account. The capture took the reference of that wallet's transaction with the same nonce, and a repeated command no longer matched the first one.
- **Cause.** `build_capture` proved that the transaction existed, but not that it placed this hold. Python proved nothing.
- **Fix.** Both libraries require a proven and applied placement between the hold's accounts.
- **Cost.** One receipt proof in Python.
- **Test.** `capture_takes_no_reference_of_another_wallets_hold`, in Rust and Python.
