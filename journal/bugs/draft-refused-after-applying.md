# An applied draft was reported as refused

**Found** by a model tester of the clients: a repeated `draft submit` reached a lagging validator, which had not seen the wallet's funding, and said that the transaction had no effect.

**Cause.** The first command had removed its journal, so the second counted as a first submission, whose refusal is final. But anyone may have submitted a draft.

**Fix.** After a refusal, the command waits until the validator is 64 slots past the finalized slot of a quorum round, and submits again. Treating every draft as a resubmission would make an honest refusal wait for the draft's expiry.

**Cost.** A refused draft takes about 32 slots longer.

**Test.** `applied_draft_is_not_reported_as_refused_by_a_lagging_validator`.
