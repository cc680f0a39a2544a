# TypeScript evicted the signer that is signing

**Found by** a model tester of [the list of signers](typescript-dead-signer-breaks-open.md).

**Symptom.** A key has 16 signers, and a `Wallet.open` adds another while one signs a token. Once the others are locked, calls fail although that one works.

**Cause.** `signWithAnySigner` moves the signer that it asks to the end of the list, and an addition evicts the last.

**Fix.** A signer that succeeds returns to the front even if it was evicted meanwhile. Protecting the signers that are being asked would let hung ones displace those that work.

**Test.** "a signer that a 17th one evicts while it signs is kept".
