# Concurrent signers lost a signature, and concurrent `noop`s shared an execution

- **Found by** a model tester of the clients. A signature that was added while another signer's prompt waited was overwritten. 14 runs of `wallet skip-nonce` reported success for 10 executions.
- **Cause.** `sign` wrote back the draft that it had read before its prompt. No `noop` had a salt, because repeated gap repairs need one id.
- **Fix.** `sign` and `sponsor` lock the file, read it again and merge. Only the wallet's own `noop`s lack a salt. This costs nothing.
- **Tests.** `signature_that_is_added_during_another_signing_stays` failed with a missing signature, and `noops_of_two_processes_do_not_share_an_execution` without a salt.
