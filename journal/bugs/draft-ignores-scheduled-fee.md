# Drafts ignored a scheduled fee increase

**Found** by a model tester of the commands: a fully signed, unexpired settlement was refused with `fee_too_low`.

**Cause.** The client first fetched the scheduled validator sets 30 s after it connected, and a command ends sooner.

**Fix.** It fetches them before its first signature, as part of [proving the fee](fee-on-one-nodes-word.md). That costs one request.

**Test.** `draft_pays_a_fee_increase_that_is_scheduled_before_its_expiry`.
