# One pruned transaction without an outcome stops the whole queue

**Found by** a model tester of the clients, in both languages. **Open:** the error now names the remedy, but the stall remains.

**Symptom.** The only worker was killed with a payment in flight, and none ran until its gateway had pruned that block. A new id then got `OutcomePending` with "history is unavailable" for as long as no listed node had the block. No id was paid twice.

**Cause.** A dispatcher resolves all open transactions before it signs. A consumed nonce does not show which transaction consumed it, so the old id must wait for the history. The other ids need not.

**Change.** `last_status` and the log say to list an archive or another node with that history, after which the queue continues. The manual says so too.

**Proposed fix, not tried.** Keep a transaction open if its nonce is consumed at the finalized level and its history is pruned, retry it in the background, and dispatch the others. The clients resolve a list wholly or not at all, and the restore check starts with no open transaction, so both would change in two languages. A mistake there can pay an id twice, whereas this bug only delays payments.

**Tests.** `test_status_names_the_remedy_for_a_pruned_transaction`, and `test_known_issue_pruned_transaction_delays_new_payments` for the stall.
