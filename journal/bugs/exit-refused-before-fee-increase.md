# An exit without fee funds was refused before a fee increase

- **Found by** a model tester of the clients. For one transaction lifetime before an increase, `order cancel` and `order withdraw` failed with `fee_unaffordable`. After one, `cancel_transactions` failed with `fee_too_low` until the next poll of the sets.
- **Cause.** A wallet signs the highest fee up to the expiry, but only an exit with exactly the current fee may go unpaid. A refusal did not make the client read the sets.
- **Fix.** While an increase is within the lifetime, signing an exit reads the fee account, and takes the current fee if that cannot pay the higher one. Signing every exit with the current fee was rejected: a funded maker's cancel would then fail if it crossed the increase.
  A `Wallet` reads the sets after `fee_too_low`, and signs its `noop`s again.
- **Cost.** One read per exit during that time. An unpaid exit that crosses the increase is refused or expires, and must be signed again.
- **Tests.** `failover/fees.rs` and `python/tests/test_fees.py`, which failed with those two refusals.
