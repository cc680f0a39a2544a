# A payout paid appended rows again

**Found** by a model tester of the commands: a cumulative export was appended to a paid file, and its old rows were paid again with exit status 0. So was a doubled list of one row, or one with a corrected row.

**Cause.** A repeated row was new to the journal, the ledger search ignored the payout's own payments, and the guard for a doubled list needed every row to repeat.

**Fix.** Earlier fixes each added a case. `payout/duplicates.rs` now has one rule: a row that matches an earlier payment or another row is sent only if the user confirmed that row against it.
A threshold such as "most rows repeat" was rejected, because one appended row is below any threshold. The journal keeps the accepted repetitions, so that sorting the file between runs needs no new confirmation.

**Cost.** A file with two intended equal rows needs `--pay-again=LINE`. Two tests that expected such rows to be paid unasked now expect the refusal first.

**Tests.** `row_that_repeats_another_row_needs_its_own_confirmation`, and `random_payouts_repeat_only_confirmed_payments_and_omit_no_row`, which checks two machines against a model under random edits, options, kills and other payments.
