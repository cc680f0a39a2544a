# A late rebuilt validator waited for a dead witness

**Found by** a model tester of the [witness](restart-with-old-exports.md), whose fix caused it.

**Symptom.** The ledger had resumed without one rebuilt validator, and the witness went down. That validator started, installed a snapshot, restarted itself and stayed `starting`. The ledger stalled with 3 of 4 running.

**Cause.** The first process raised its fence above the new chain's certificate, which made the state look like a pending plan's again. It exited before it had cleared its nonce, so the second process awaited admission.

**Fix.** `restart-plan.json` has the plan's fence, and admission is awaited only until a certificate passes that one. Clearing the nonce before the self-restart would miss a kill during the download.

**Cost.** One more field in a file that no release has written.

**Test.** `a_second_process_awaits_admission_only_if_no_certificate_has_passed_the_fence_of_the_plan`. Without the comparison, the second process stays in `Starting`.
