# A payout ignored a hold that its recipient had extended

**Found by** a model tester of the clients.

**Symptom.** The recipient sent `extend_hold`, and the payer cosigned. After the hold's first expiry slot, a payout paid its row, also with the same payment id.

**Cause.** The search infers a hold's expiry from the payer's nonces and postings, and this extension has neither. It then removed the hold that the nodes had listed as live.

**Fix.** Only a proof that the hold was voided removes a listed one.

**Cost.** A node that lists an expired hold can stop a row, as it already could for a hold that precedes the search.

**Test.** `validator_cannot_hide_an_extended_hold_after_its_first_expiry_slot`.
