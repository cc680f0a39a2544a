# The served-answer check missed some omissions

- **Found by** a model that read the code.
- **Symptom.** A server whose `findWallets` returned no wallet passed 4,000 checked answers.
- **Cause.** The check never called that method, `getFills` or `getHold`. It has no index of its own from which to derive their complete answers.
- **Fix.** It samples what the auditor's recent blocks prove: the fills of a receipt's maker and taker, a hold that is live or that a receipt placed or closed, and the key of a recently written wallet.
  Each page of `findWallets` has its own height, so a wallet is expected only if it has the key at all of them. Errors, as after pruning or a restore, and blocks before rules version 3 are inconclusive.
  Sampling holds only from receipts found too few live ones to notice a wrong amount within the test's timeout, so `getHolds` supplies them too.
- **Cost.** These requests share the check's CPU budget. `docs/guard.md` lists what stays unchecked.
- **Test.** `an_omission_in_a_search_is_reported`, whose first case was an expected failure before, and `a_change_to_any_field_of_any_answer_is_reported`, which now covers the three methods.

The pages of `getHistory` are now [checked before they are sent](../page-completeness.md).
