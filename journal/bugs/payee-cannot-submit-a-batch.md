# A payee's submission of a batch applied, and was reported as unresolved

**Found by** a model tester of the commands.

**Symptom.** On a private node, `mesa draft submit` with a payee's key called the node's answer invalid, also when repeated.

**Cause.** `submit` returns the whole batch, and the client compared it with `getTransaction`, which shows a payee only its own part.

**Fix.** The client confirms such a record by another submission, as it does for a submitter that is no party. Python reads proofless answers only from a trusted node, and accepts its status.

**Cost.** One more call per validator.

**Tests.** `payee_submits_the_draft_of_a_batch` and `test_payee_or_stranger_submits_a_batch_with_a_failed_payment`.
