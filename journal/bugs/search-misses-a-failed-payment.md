# A failed payment of a batch was not found by its reference

**Found by** a model tester of the status page.

**Symptom.** A batch paid INV-1, and its payment of INV-2 failed. `mesa transaction --reference INV-2` said that no confirmed transaction had that reference, and the status page showed nothing. A failed single transfer is found.

**Cause.** The index omitted such references on purpose. `findTransactions` promises that a batch is found by its applied payments, so that a found record with the code `applied` has paid the reference.

**Fix.** From rules version 6 the index has them, and `findTransactions` returns their batches with `includeFailed`. The status page passes it. After an empty search, `mesa transaction` still exits with 1, and names the batch.

**Rejected.**
- Returning these batches by default, from the API or the command. A released program or script would take the batch's `applied` for the payment's.
- Indexing them under every rules version. A node of 0.4.0 that shares a history store takes such a key for damage. Version 6 shows that every node is upgraded.

**Cost.** Blocks before version 6 stay without these keys, and the command and the page then say so. Rust's `FindTransactions` has a new field. The sampled check of served answers sends no `includeFailed`, although each returned record is still compared with the auditor's.

**Tests.** `test_failed_payment_is_found_by_its_reference_only_on_request` (through a history store), `a_failed_payment_is_in_no_statement_and_a_search_reports_it_as_failed`, and the payment batch of `status-page.test.ts`.
