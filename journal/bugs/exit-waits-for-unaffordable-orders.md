# An exit waits for the expiry of unaffordable orders

**Found by** a model tester of gateways.

**Symptom.** A burst had a transfer that spent the fee funds, and then 100 orders. A later cancellation of all orders was refused with `fee_unaffordable` for 29 s.

**Cause.** The validator drops the unsent orders and refuses their resubmission. The client keeps their nonces, since a copy may apply, and signs the exit above them. A node admits an unpaid exit only with the next nonce.

**Open.** Three fixes were examined, and none was built.

- The `Wallet` signs the exit with the first refused nonce. The other orders stay valid, and a validator may hold copies. Once any credit arrives they apply after the cancellation, and rest although the program saw it succeed. That is worse than the wait.
- Admission subtracts a pending transfer from the fee funds, so that the orders are refused before they are pending. It would also refuse a burst in which a later withdrawal or credit pays those fees, and would not cover funds that the wallet's other sequence spends.
- Validators admit the unpaid orders below an exit, so that they fail and free their nonces. One exit would then buy any number of unpaid entries.

A fix that keeps the order needs a rule by which one exit consumes a range of nonces. Until then, a credit to the fee account ends the wait, and a shorter `transaction_lifetime` shortens it.

**Test.** `test_known_issue_an_exit_waits_for_unaffordable_orders`. Its first version raced with the validator's drop, and showed the bug in 3 of 6 runs. This one resubmits the orders after the transfer, which leaves the client in the same state.
