# `mesa resolve` permitted another payment after a repetition had paid

**Found by** a model tester of the clients.

**Symptom.** A killed transfer expired or was cancelled, and its permitted repetition applied. Each later command still pointed to `mesa resolve`, which said `superseded`: "Pay again? Yes".

**Cause.** The first transaction's journal outlived its repetition.

**Fix.** A repetition removes that journal: before it is sent if a recorded proof excludes the first transaction, and otherwise once it is proven to have consumed the same nonce. Removing it earlier would trust one node's report of the expiry.
If the repetition is interrupted too, `resolve` reports the first transaction with the repetition's status and receipt. It requires that the first had expired by then, because concurrent equal commands are distinct payments.
A journal that 0.4.0 left after a reported repetition still resolves as `superseded`.

A model tester of the commands found two cases that this missed. A payout's equal row is a repetition too, so the payout now removes that journal. The first version of that missed an expired transfer, which no payout cancels. A repetition could also end while `resolve` waited; `resolve` now fails if its journal has been removed meanwhile.

**Cost.** Two listings of the state directory per command.

**Test.** `expired_transfer_is_not_resolved_after_a_payout_of_the_equal_row`, `cancelled_transfer_is_not_resolved_after_a_payout_of_the_equal_row`, `resolve_permits_no_payment_if_a_repetition_ends_during_its_proof`, `cancelled_transfer_is_not_resolved_after_its_repetition`, `expired_transfer_resolves_as_its_interrupted_repetition`, and `expired_draft_is_replaced_with_its_nonce_and_without_a_noop`, which had asserted the wrong `superseded`.
