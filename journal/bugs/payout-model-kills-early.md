# The payout model killed a command too early (test defect)

- **Found by** a model's run of CI on a loaded host, and in 2 of 56 repetitions.
- **Symptom.** `random_payouts_repeat_only_confirmed_payments_and_omit_no_row` reported that a valid run was refused, always at one step of seed 4.
- **Cause.** The test kills a payout once its count of journaled batches changes. A payout renames its journal first, and a count during that rename missed the file. The command died before it had stored `--pay-again`, so the later refusal was right. An instrumented test saw that race 1 to 4 times per run.
- **Fix.** The count is repeated if a listed file has vanished. Seeds, steps and assertions are unchanged.
