# An exit waits for the expiry of unaffordable orders

**Found by** a model tester of gateways.

**Symptom.** A burst had a transfer that spent the fee funds, and then 100 orders. A later cancellation of all orders was refused with `fee_unaffordable` for 29 s.

**Cause.** The validator drops the unsent orders and refuses their resubmission. The client keeps their nonces, since a copy may apply, and signs the exit above them. A node admits an unpaid exit only with the next nonce.

**Open.** No fix was tried. The `Wallet` could sign the exit with the first such nonce.

**Test.** None. One that sent the exit as soon as the funds were spent showed the bug in only 3 of 6 runs, so it was removed. A reliable one must control when the validator drops the orders.
