# A parallel audit signed a token for any chain

- **Found by** a model tester of the operator's tools.
- **Symptom.** With `--history-store`, the audited node got a participant's token for the chain that it named in its challenge. A wrong block in an earlier range also printed no JSON.
- **Cause.** The command named its chain, and reached the code that prints the summary, only after the stored ranges.
- **Fix.** It names the chain before any connection, and prints the summary of a failed range, with no block as verified.
- **Test.** `a_parallel_audit_signs_no_token_for_another_chain_and_reports_a_finding_in_its_first_range`.
