# TypeScript evicts the signer that is signing

**Found by** a model tester of [the list of signers](typescript-dead-signer-breaks-open.md). It is open.

**Symptom.** A key has 16 signers, and a `Wallet.open` adds another while one signs a token. Once the others are locked, calls fail although that one works.

**Cause.** `signWithAnySigner` moves the signer that it asks to the end of the list, and an addition evicts the last.

**Proposed fix, not tried.** Evict in the order of addition.

**Test.** `known_issue_new_signer_evicts_the_one_that_is_signing`.
