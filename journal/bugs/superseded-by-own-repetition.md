# `mesa resolve` permitted another payment after a repetition had paid

**Found by** a model tester of the clients.

**Symptom.** A killed transfer expired or was cancelled, and its permitted repetition applied. Each later command still pointed to `mesa resolve`, which said `superseded`: "Pay again? Yes".

**Cause.** The first transaction's journal outlived its repetition.

**Fix.** A repetition removes that journal: before it is sent if a recorded proof excludes the first transaction, and otherwise once it is proven to have consumed the same nonce. Removing it earlier would trust one node's report of the expiry.
If the repetition is interrupted too, `resolve` reports the first transaction with the repetition's status and receipt. It requires that the first had expired by then, because concurrent equal commands are distinct payments.
A journal that 0.4.0 left after the repetition of a cancelled transaction still resolves as `superseded`.

A model tester of the commands found two cases that this missed. A payout's equal row is a repetition too, so the payout now removes that journal. The first version of that missed an expired transfer, which no payout cancels.

Reading that code showed six more faults:

| Fault | Fix |
| --- | --- |
| If both were interrupted and neither applied, `resolve` permitted two payments | The repetition's header lists the expired transactions in `repeated_ids`. Either id resolves both, the repetition first, and gives one report. Equal nonces and instructions do not suffice, because concurrent commands have them too |
| A repetition from another machine resolved as `superseded`, and a local one that had just ended was inferred from a missing file | `resolve` reads the superseding transaction from the ledger, and compares its instruction or its batch's payments |
| A payout kept the journal of a transfer whose nonce another program had consumed | Commands and payouts share `remove_repeated`, which asks for a proof in that case |
| Another command's unreadable journal failed a payout that had paid | That function skips it. The next command still refuses it |
| A payout removed journals before its wait for finality | It does so afterwards, and also if it has stopped |
| A payout that was killed after it had signed the equal row left that journal | `resolve` first removes the journals that an interrupted payout repeats |

**Cost.** Three listings of the state directory per command, and a read and a proof per expired transaction in `resolve`. Release 0.4.0 ignores the new field.

**Test.** `expired_transfer_is_not_resolved_after_a_payout_of_the_equal_row`, `cancelled_transfer_is_not_resolved_after_a_payout_of_the_equal_row`, `cancelled_transfer_is_not_resolved_after_an_interrupted_payout_of_the_equal_row`, `superseded_transfer_is_not_resolved_after_a_payout_of_the_equal_row`, `expired_transfer_and_its_interrupted_repetition_permit_one_payment`, `expired_transfer_resolves_as_its_repetition_on_another_machine`, `unreadable_journal_of_another_command_fails_no_payout_that_has_paid`, `cancelled_transfer_is_not_resolved_after_its_repetition`, `expired_transfer_resolves_as_its_interrupted_repetition`, and `expired_draft_is_replaced_with_its_nonce_and_without_a_noop`, which had asserted the wrong `superseded`.
