# A payout whose last round was pruned advised a rerun that could not succeed

**Found by** a model tester of the clients.

**Symptom.** A payout was killed after a submission, and its gateways then pruned that block. Each rerun said "run the same command again to continue". The manual's later `--since` failed in the same way. No row was paid twice.

**Cause.** Every failure had that advice. But only the pruned receipt shows whether the row was paid, and `--since` limits only the search.

**Fix.** If the nodes lack history, the error says to add an archive or another node that has it to `--rpc`. So does the manual. With such a node, all eight of the tester's cases that were rerun paid each row once.

**Cost.** None.

**Test.** `payout_names_the_remedy_for_a_pruned_round`.
