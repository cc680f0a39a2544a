# The status page repeated an old incident's advice, and its current slot lagged

**Found** by a model tester of the status page. After a restart, a later halt repeated the advice of the earlier incident. "Current slot" was usually below "Confirmed".

**Cause.** The page inferred a restart from the auditor's state, and a halt's `mismatch` hides whether this process gave a wrong answer. The halt notice also named the newest incident bundle, whichever halt had written it. The current slot comes from the last status that consensus published, and the confirmed slot from the store.

**Fix.** `status.json` has `hasWrongAnswerSinceStart`, and names only a bundle whose slot is not confirmed. The page shows at least the confirmed slot as the current one.

**Test.** `test_page_reports_wrong_answers`, `test_halted_validator_is_marked_and_denies_no_payment` and `test_page_follows_the_chain_and_its_validators` in `crates/validator/browser-tests/test_status_page.py`.
