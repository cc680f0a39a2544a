# A payout paid a row again under a rewritten payment id

**Found** by model testers of the commands and of other systems' bug reports. A paid file was paid again after a program had rounded its 19-digit ids, after `="0071"` was saved as `0071`, and after `#N/A` or `NULL` was replaced with the real id. One file paid both `0801` and `801`. A resumed payout also resent an id that a settlement had paid with another row's amount.

**Cause.** Three comparisons had drifted apart. The check within a file compared the joined text `REFERENCE id=ID`, and the resend ignored ids with other terms. The ledger search modeled only truncation to 15 digits, and only an uppercase `E+` was refused.

**Fix.** `payout/matching.rs` is the one comparison, and the resend uses the plan's `describe_conflicts`. A long number matches its truncation, its rounding to 15, 16 or 17 digits and its nearest double, but two unrounded numbers still differ. Exponents and error values are refused by their form. That check covers only unsent rows, because a row that 0.4.0 sent must stay in its file.

`NULL` is a valid id, so it is paid. The corrected row then stops as a match:

| Rule | Verdict |
| --- | --- |
| Refuse a list of null markers | Rejected. Every language and export has its own |
| Match any recent payment with equal terms and another id | Rejected. Paying equal rows without a confirmation is what ids are for |
| The same, if the file's other ids are paid | Rejected. It stops every export of a sliding period |
| The same, if exactly one id has no digit | Chosen, unless both have one length and letters: a quarter of random 8-character ids have no digit |

A model tester then had a row paid again after the placeholder `0`. An id of zeros and punctuation, or a negative number, now counts as having no digit.
The limit of five days existed because one old `NULL` would stop a recurring payment for good. An older placeholder now matches too, until an id of the row's kind has paid those terms.
The next model tester corrected `NULL` to `P001`, which has the same length. A short list of null markers now counts whatever its length.

**No fix exists** where the input is also a correct payout:

| Input | The correct payout that equals it |
| --- | --- |
| A placeholder such as `9999` or `TBD1` | Two equal payments with two ids |
| Another word with the length of the alphanumeric id that replaces it | The same, with random ids |
| A correction after five days, and after a later payment with those terms and a real id | The next payment of that series |

**Cost.** These matches need `--pay-again=LINE` if they are new payments, as does a counter that starts at 0.

**Tests.** `different_ids_match_only_if_one_may_have_become_the_other`, `old_placeholder_stops_a_recurring_payment_only_once`, `rewritten_or_replaced_id_matches_its_payment_and_its_row`, `invalid_ids_are_refused_by_line`, `resumed_row_is_not_sent_after_its_id_was_paid_with_the_amount_of_another_row`.
