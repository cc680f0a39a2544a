# `mesa resolve` missed a repetition, or took another command for one

**Found by** a model tester of the clients.

| Symptom | Cause | Fix | Test |
| --- | --- | --- | --- |
| A refused transfer was repeated at once, as the manual permits, and the repetition was interrupted or drafted. `resolve ID --cancel` then said `superseded` | An equal transaction counted as a repetition only after the first one's expiry, because concurrent equal commands are distinct payments | The repetition appends `repeated` to the journal of the ended command before it is sent | `refused_transfer_resolves_as_its_repetition` |
| A killed transfer was cancelled by the next command, and repeated as a draft that a bank submitted. `resolve` then said `superseded`, which permits paying again | Only a submission removed the journal that it repeats | The check before any signature removes it | `cancelled_transfer_is_not_resolved_after_a_draft_of_its_repetition` |
| `resolve` said `applied` for an order whose nonce an order with another `--id` had taken, and for a hold's extension whose nonce a shorter one had taken | One comparison served two purposes. Ignoring a field is safe for refusing a command, but not for reporting it as applied | Two chosen order ids must be equal, and a pure extension must not end earlier | `an_order_or_an_extension_with_other_terms_is_no_repetition` |

A new hold, or an extension with `--add`, still counts as repeated whatever its expiry. A repetition through a lagging node can have a slightly lower expiry slot, and `superseded` would then reserve the funds twice.

A model tester found that the manual promised `applied` after any repetition of a refused payment. A repetition that reports a proven outcome, or takes a later nonce, removes the first journal, so `resolve` fails without a status. Only the manual and that error were corrected.

## A payout's equal row

After a payout had paid a row equal to a refused transfer, `resolve ID --cancel` said `superseded`, which permits paying again. Only a command compared its instruction with the unproven journals. The same happened if the row had a later nonce.

An equal row with the nonce of an unproven transaction now appends `repeated`, so the result is `applied`. The other cases have [their own entry](resolve-ignores-payout-rows.md).

- **Rejected.** Removing the unproven journal at the end of the payout, in `remove_repeated`. A payout that is killed, or whose rerun fails its checks, never gets there.
- **Tests.** `refused_transfer_resolves_as_the_equal_row_of_a_payout_with_its_nonce`, `refused_transfer_resolves_as_the_equal_row_of_an_interrupted_payout` and `refused_transfer_names_the_payout_whose_equal_row_has_a_later_nonce`.
