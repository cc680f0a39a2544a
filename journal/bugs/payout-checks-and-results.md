# A payout's checks and result file were wrong

**Found** by a model tester of the commands.

| Symptom | Cause | Fix |
| --- | --- | --- |
| The loser of two concurrent runs wrote `unpaid` for paid rows | The result file was checked only at the start, and written from the own journal | Check it again before the first write. A run that stops searches the ledger, and lists matching rows as `unresolved` |
| A frozen recipient passed the dry run, and blocked later rows | `is_frozen` was ignored, as was a reference that the rules version cannot carry | Both are line errors |
| With four further signers, half of the fees were checked | The fee was `min_fee` per row | Take it from a built transaction for each reference length |

**Cost.** One more search after a failed run.

**Tests.** `confirmation_covers_no_later_payment` and `payouts/checks.rs`.
