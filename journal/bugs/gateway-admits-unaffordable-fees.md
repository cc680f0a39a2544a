# Unaffordable orders delayed a cancellation through a gateway by 30 s

**Found by** a model tester of the rules.

**Symptom.** A wallet with three fees sent 20 orders. Its cancel-all was refused until 17 of them had expired.

**Cause.** The gateway compared each fee with the balance, and not their sum. A validator's refusal reaches the client as retryable, so the client kept those nonces.

**Fix.** The gateway sums each sequence's fees by the account that pays them. It leaves to the validators a nonce that fills a gap.

**The same mistake for a sponsor.** That fix summed no fees across senders, so a gateway admitted transactions that no validator took. It now also counts the sponsor's own fees and all runnable sponsored ones. Blocked ones do not count for other senders, because one sender could otherwise reserve a sponsor's funds for good. If the state is ahead of the table, the balance may already lack those fees, so the refusal is then `overloaded`, as on a validator.

**Cost.** One more hash lookup when a transaction enters the table, and one when it leaves.

**Tests.** `the_funds_must_cover_the_fees_of_all_pending_transactions`, `a_sponsor_and_its_sender_each_have_their_own_fee_total`, `a_sponsors_funds_must_cover_its_own_fees_and_those_of_all_senders`, `a_blocked_sponsored_transaction_reserves_no_funds_of_other_senders`.
