# One node's rules version selected a command's instruction

**Found** by reading, and reproduced with a proxy that alters `getStatus`.

**Symptom.** With an understated version, a capture omitted its hold's reference. By the code, `set-trade-key` then also let the key share the wallet's nonces, a revocation used those nonces, a freeze took several transactions, and a payout or a queue sent no batches or refused to start. With an overstated one, they signed what the chain refuses.

**Cause.** `getStatus` has no proof.

**Fix.** `get_verified_rules_version`, in Rust and Python, takes the version from the genesis if that suffices, and otherwise from the header of a state proof. A node can prove an old block, so a version that is too low is returned only if no listed node proves a sufficient one. On a private node, Rust confirms the header with over 1/3 of the stake, and Python needs a participant's key or `trusts_node`, as for its other proofs.
The queues' [doubt after a refusal](overstated-rules-version-stops-queue.md) is deleted. TypeScript does not read the version.

**Cost.** None on a chain that began with version 5. On a chain below that version, each reading asks every listed node.

**Test.** `test_reported_rules_version_changes_no_instruction`, for a payout, a capture and a revocation in Python.
