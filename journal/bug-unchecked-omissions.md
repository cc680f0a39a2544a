# The served-answer check misses some omissions (open)

- **Found by** a model that read the code.
- **Symptom.** A server whose `findWallets` returns no wallet passes 4,000 checked answers.
- **Cause.** The check never calls that method, `getFills` or `getHold`. It has no index of its own from which to derive their complete answers.
- **No fix yet.** Each needs an independent index. `docs/guard.md` lists the other unchecked answers.
- **Test.** `known_issue_an_omission_in_find_wallets_is_not_reported`, as one representative.
