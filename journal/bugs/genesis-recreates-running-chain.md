# `mesa genesis --description` created a running chain again

- **Found by** a model tester of the operator's tools.
- **Symptom.** After the documented installation, the same description gave the running chain's id again, with exit status 0.
- **Cause.** The check took a chain for unused if the created directories had no `data/`. The installation initializes a copy, so they never have one. The record also held only the last chain, so returning to an earlier `name` passed.
- **Fix.** The record lists every chain of the description, and each is refused. Deleting the record remains the override.
- **Cost.** Writing the files of an unused chain again needs that deletion too. The record has a new optional field.
- **Test.** `a_chain_that_may_have_run_is_not_created_again`. Its first assertion had required the bug.
