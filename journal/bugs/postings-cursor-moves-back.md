# The cursor of the postings moved back on a lagging node

**Found by** a model tester of gateways.

**Symptom.** A poller that alternated between two gateways got 20 credits for five payments.

**Cause.** `getPostings` accepted an `afterHeight` up to 256 blocks ahead, and answered with a last page at a lower height. A page cursor had the same fault.

**Fix.** It waits for both, up to `maxHeight`. So the empty page with which a client checks its cursor does not wait.

**Cost.** A read on a lagging node waits, or fails with `timeout`.

**Tests.** `last_page_of_postings_is_never_below_its_cursor`.
