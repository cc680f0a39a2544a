# A validator with a wrong result did not halt beside three vetoes

- **Found by** a model that repeated `a_forged_signature_is_not_confirmed_when_the_signature_checks_are_divided` on a loaded host: 2 of 50 runs timed out.
- **Symptom.** Three validators vetoed a forged signature and halted. The fourth had verified it with the faulty library alone, kept its wrong result, and reported `stalled` with an `agreeing` auditor. Nothing wrong was confirmed.
- **Cause.** Only dissent on a certified block caused a re-run. A halted validator sends no ACK, so vetoes that precede the certificate prevent it.
- **Fix.** Dissent from over 1/3 of the stake needs no certificate. It includes a correct validator, so faulty ones gain no re-run. There is no cost without a veto.
- **Tests.** `vetoes_of_over_one_third_cause_a_rerun_of_an_uncertified_block` counted no re-run before the fix. The test on real processes then passed 105 of 105 runs on that host.
