# The example page did not open on a gateway that had pruned an idle account's history

**Found by** a model tester of clients.

**Symptom.** If one account had no posting within the gateway's retention, the page showed only `history is unavailable` after 15 s. It had no balance and no form, and resolved no stored payment.

**Cause.** It awaited the history of every account before it showed anything.

**Fix.** Each account's history loads separately, with at most one read in flight. A failed read adds a warning above the list.

**Cost.** The list can lag behind the balances, and the warning follows only after the client's 15 s of retries.

**Test.** `the example page opens although the gateway has pruned an account's history`.
