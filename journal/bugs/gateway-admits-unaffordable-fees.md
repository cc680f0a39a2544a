# Unaffordable orders delayed a cancellation through a gateway by 30 s

**Found by** a model tester of the rules.

**Symptom.** A wallet with three fees sent 20 orders. Its cancel-all was refused until 17 of them had expired.

**Cause.** The gateway compared each fee with the balance, and not their sum. A validator's refusal reaches the client as retryable, so the client kept those nonces.

**Fix.** The gateway sums each sequence's fees by the account that pays them. It leaves to the validators a nonce that fills a gap, and the sum of a sponsor's fees across senders.

**Cost.** None.

**Tests.** `the_funds_must_cover_the_fees_of_all_pending_transactions`, `a_sponsor_and_its_sender_each_have_their_own_fee_total`.
