# A restart resumed from a block that nobody had

**Found by** two model testers, of the operators' tools and of validator changes.

**Symptom.** The only survivor was catching up. Every validator then waited for good for the block of its highest certificate, and a second restart named the same one. An exporter that withheld its block had the same effect.

**Cause.** A validator persists the highest certificate that it sees, and the plan took it without asking who holds its chain.

**Fix.** An export separates the certificate whose block it can replay from higher ones. The plan takes the highest certificate whose block any export holds. If a higher one exists, `apply` needs `--accept-slot`, and removes it and its TCs from each signer state.
The procedure can be repeated, also by a quorum, so a withholding exporter can be listed as lost. For that, the plan's blocks are stored without their proofs.
Both reports suggested keeping the higher certificate's fence. Each window up to it would then have to time out, at up to 3.6 s each.

**Cost.** One more operator step when blocks are known to be lost.

**Tests.** `a_plan_abandons_a_certificate_whose_block_no_survivor_holds`, `a_certificate_is_kept_if_another_survivor_acked_its_block`, `the_ledger_resumes_after_random_losses`.
