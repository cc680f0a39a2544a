# Stored payout options covered later rows and payments

**Found** by a model tester of the commands. After a kill, a journaled `--pay-again` paid rows that another machine had paid meanwhile, and a journaled `--skip-paid` marked a new row as paid. `--since` persisted too.

**Cause.** The journal stored options, not what they had decided.

**Fix.** A confirmation is a row and the height of the search, and a resumed run searches everything after it. `--skip-paid` and `--since` are not stored: skipped rows are journaled with their payment.
Storing the height alone is not enough, since the error tells users to run the same command again, which would confirm afresh. So each line number, and the bare option, counts once until the payout is complete.

A resumed run also sent its journaled transactions again before any search, although a settlement or a transfer may have paid one of their rows. It now searches first, and cancels them on a match. `mesa resolve` does the same.

A version 2 journal has no height, so its confirmations cover the payments below the nonce that it signed next. Version 1 did not record `--pay-again`, and `--skip-paid` then took last month's payments for this month's; it now skips only payments after the imported payout's first.

**Cost.** Payout journals have version 3, which 0.3.0 refuses. The unexpired batch of an older journal is cancelled and signed again, for up to one `noop` per row.

**Tests.** `payouts/duplicates.rs` and `payouts/model.rs` in the commands' tests.

**Regression,** found by a model tester of this fix. Once a confirmation's height was pruned, the payout could not resume with either option that its error named: the height overrode `--since`, and `--pay-again` had counted.
The search now starts at the later of the two heights, and the error names `--pay-again=LINE,...`. As for any row, a payment before `--since` is then not found. Test: `since_limits_the_search_after_a_journaled_confirmation`.
