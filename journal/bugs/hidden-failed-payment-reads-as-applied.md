# A payee read its failed payment of a batch as applied

**Found by** model testers of gateways and of the rules.

**Symptom.** On a private node, `list_payment_codes` returned `applied` for a payment that had failed, and `mesa transaction` printed `applied` instead of `partial`. After a key rotation, the payment queue could store that result.

**Cause.** The node removed every `payment_failed` event for a payee, and the libraries took a missing event for success.

**Fix.** A payee keeps the failures of payments to its accounts. If a payment failed, the libraries report another as applied only from a complete receipt: one that shows the fee account or the paying account, or has an event for every payment. `partial` follows the receipt's `index`.
A flag in the receipt was the first plan. Nodes of 0.4.0 would not send it, so the libraries need the rule above anyway.

Another model tester passed the number of the payee's own payments as `payment_count`, which made the receipt look complete, and a failure with a higher index read as applied. Each failure's index must now equal its position among the shown payments. Dropping the count was rejected, because a submitter or a queue without the payer's key needs it. A count that is too low still cannot reveal other payees' payments after the last shown failure, but each returned code is then right for the shown payment at that position.

**Cost.** 0.4.0 clients recognize such a record by a first event that is a hidden fee or debit, so without a fee, leading failures stay hidden. During an upgrade, old and new validators show such a payee different events, so a confirmation by stake needs over 1/3 of either kind.

**Tests.** `restricted_receipt_never_reports_a_hidden_payment_as_applied`, `test_count_of_the_shown_payments_reports_no_failure_as_applied`, `payee_reads_a_batch_with_a_failed_payment_as_partial` and `test_payee_never_reads_a_failed_payment_as_applied`.
