# The status page misread batches and changed holds

**Found** by a model tester of the status page, in Chromium. A lookup of `INV-3` showed Bob and 12.50 EUR, although that payment gave Carol 7.00 EUR. A batch's failed payments were absent, and its paid ones stood beside "1 of 3 payments failed". An atomic batch and a hold extension had no parties, a conversion named its own sender as the counterparty, and a payee's history had no references. A hold that was extended and captured twice read "100.00 EUR (held)" and then "captured 70.00 EUR", instead of 75.00 and 110.00. A void looked like a payment.

**Cause.** The page gave each transaction one reference, one result and one list of legs, which rules version 5 made untrue. It took a hold's amounts from the placing and the closing transaction alone.

**Fix.** `decodeInstruction` returns parts: the payments or instructions of a batch, each with its legs, reference, code and events. Every line of a table belongs to one part. A lookup by reference or account keeps only the matching payments of a payment batch, and all instructions of an atomic one.
A hold shows its present amount, and the sum of its captures, which `holds.js` reads from the history between the placement and the ending. An applied quote replacement counts its skipped quotes.

**Rejected.**
- `getPostings` instead of the decoder. Postings lack failed payments, holds and every failed transaction, and are not indexed by reference.
- Indexing a failed payment's reference, so that a lookup finds it. `findTransactions` promises that a batch is found by its *applied* payments, so existing programs would take the found batch as paid, and stored indexes would still lack it. The lookup's answer used to claim that no such transaction had executed. It now says that no such payment has applied, and the batch's id and the payer's history show the failure. It was [indexed later](search-misses-a-failed-payment.md), behind a parameter.

**Cost.** Each displayed hold reads up to 1,000 records of the payer's history, and then of the recipient's. If both are longer or pruned, the page says that the total of captures is unavailable.

**Test.** `typescript/tests/status-page.test.ts` sends every instruction except `approve_change`, and compares the page with the receipts and with nine statements.
