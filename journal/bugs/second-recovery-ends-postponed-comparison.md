# A second recovery ends a postponed comparison

**Closed.** [Payment ids](../payment-clients.md) replaced the code that this page describes, including what it calls open. `reruns_after_recoveries_pay_exactly_the_lost_ids` tests the replacement.

**Found by** a model tester of payouts. It is open, and its false report is fixed. Neither changes a payment.

**Symptoms.** After a recovery, a payout runs without the old archive, which [postpones the comparison](archive-outage-ends-payout-comparison.md) of its inherited rows. A second recovery follows.

- If that run was complete, no later run reports a repetition on the first chain.
- If it had sent a row with `--pay-again` and stopped, the next run reported that row as paid twice, and named the confirmed payment.

**Cause.** `inherited_comparison` has one range of rows and one cutoff. `build_comparison` dropped the postponed cutoff after a completion, and otherwise applied it to the second chain's rows too.

**Fix of the false report.** The postponed cutoff is inherited only if the payout is unfinished and has paid no row on the second chain. Otherwise the run that inherits the journal warns that the comparison ends.

**Cost.** An unfinished payout that has paid rows on the second chain now also omits a true repetition on the first, with that warning.

**Proposed fix,** not attempted. Inherit each postponed comparison with its own rows, its cutoff and its last chain, so that `pending_comparison` becomes a list. That changes the journal's records and every branch of `check_earlier_runs`, and was found too shortly before the release to be tested independently.

**Tests.** `second_recovery_reports_no_row_that_is_confirmed_against_the_first_chain`, `known_issue_second_recovery_ends_a_postponed_comparison`.
