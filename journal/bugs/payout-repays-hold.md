# A payout paid a row that a hold had paid

**Found** by a model tester of the commands, in four forms:

| Case | Cause | Fix |
| --- | --- | --- |
| A hold with the row's id was live, or captured, with another amount | Ids were looked up only for transfers and settlements | Each live or captured hold's reference is read. That of a capture does not count, because the recipient could block any id with it |
| A hold of 100 was extended to 115, and the file had both amounts | The proven placement replaced every entry of the hold | It replaces only the entry with its amount. A hold also matches with its captures plus its remaining funds |
| Captures of 40 and 60 had a recovery between them | Each chain's search began its sums at 0 | The sums, and the live holds with a row's id, pass to the next chain |
| An id was paid before a recovery, and the row's asset has a later account | The ended chain's search dropped that row | It drops the account instead |

**Cost.** With payment ids, a search makes one lookup per live or captured hold of the payer, 64 at a time.

**Tests.** `id_of_a_live_or_captured_hold_is_not_paid_with_another_amount`, `extended_hold_matches_with_its_funds_and_its_captures`, `payout_matches_ids_and_holds_across_a_recovery`.
