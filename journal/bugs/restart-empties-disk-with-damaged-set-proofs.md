# A restart's remedy for damaged set proofs lost blocks

**Found by** a model tester of the operator's tools.

**Symptom.** With one changed bit in `validator-sets`, a joined validator's `export` said that its key was not a genesis validator, and `apply` called a genesis member's export invalid. The only documented remedy was to list the validator as lost, with the blocks that only it had.

**Cause.** Without the proofs, a disk has neither its id nor the keys of its certificates. The damage was only a log message, which these commands do not print.

**Fix.** The refusals and the manual name the file, and two remedies that lose nothing: copy it from any validator or archive, or start the validator, whose replay rebuilds it.
An export without the proofs would omit the certificates that it cannot verify, and `apply` would then refuse that disk as ahead of the plan.

**Cost.** None. A start rebuilds the file alone only on a genesis member whose snapshot precedes the first change.

**Test.** `the_remedies_for_damaged_set_proofs_keep_every_block`, which fails with the earlier program at the first refusal.
