# One validator's false outcome caused a second payment

**Found by** the review of payment safety, and reproduced by a model tester: a proxy forwarded a payment and answered `expired`. A program that followed `docs/api.md` signed again, got `Superseded` by its own first payment, and paid with the third signing.

**Cause.** `superseded`, `expired`, `refused` and failure codes were returned without a proof, and the manual permitted signing again after three of them.

**Fix.** `Superseded` and a failure need a receipt proof, and `Expired` a proven state at the expiry slot. Without it the next validator is asked, and then the outcome is unknown. A refusal goes to a second validator, which executes a payment that the first denied. A `Wallet` whose transaction is superseded by one that it returned as refused or expired reports an unknown outcome.

**What cannot be proven.** No proof covers a wallet's nonce, so nothing shows that an expired or refused transaction did not execute, short of consuming its nonce. An automatic `noop` was rejected: it costs a fee for each refusal, and is itself refused in a wallet without funds. The manuals therefore require `resolve_transaction` before signing again after these two.

**Cost.** One proof for each failed or superseded transaction, and one for each batch with an expiry. Applied transactions cost nothing more. With `trusted_set`, a failure from before that set is an unknown outcome.

**Tests.** `false_status_of_one_validator_is_no_outcome` and `repetition_of_a_falsely_refused_payment_has_no_outcome`, in both clients.
