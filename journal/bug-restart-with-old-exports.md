# Old exports forked the chain

**Found by** a reading of the manual, and reproduced by a model tester.

**Symptom.** After a second loss, two empty disks applied the first restart's exports. With a survivor that had been down since, they finalized another block at the height of a finalized payment. The validator with the original chain did not halt.

**Cause.** The only check for old exports compared the signer state, which an empty disk lacks.

**Fix.** `apply` records each use beside the key file and beside the exports. A directory without a signer state refuses an export that it has used, or that is over 24 hours old.
A rebuilt validator enters R3 if it has signed a peer's certificate above its fence. A stalled catch-up compares its chain with a peer's, and halts on a conflict.

**A regression**, found by a model tester of these fixes. At first any certificate above the fence caused R3, but every validator outside the first quorum sees one.
Two late validators then each waited for a quorum of the others, and the ledger stayed down with all five running.
Only its own verified signature now counts. A second chain needs a quorum, which shares signers with the later chain's certificate, so that defense is kept.
A validator that is no signer may still have signed after an earlier use of the plan, so it raises its fence above the peers' window.

**What remains.** Both records are lost, fresh copies of the exports are applied within 24 hours, and every validator with the later chain is down at the start.
The started validators' disks and inputs are then those of the first restart, so no rule that lets a quorum resume from one round of exports can tell the two apart.
Waiting for every validator would, but one dead machine would then block every restart. A challenge from each empty disk that the survivors sign would too, at the price of a second round among all operators. I built neither.

**Cost.** A rebuilt validator that starts after the ledger has resumed signs no block for two windows.

**Tests.** `an_empty_disk_refuses_the_exports_of_an_earlier_restart`, `a_rebuilt_validator_recovers_only_if_it_has_signed_above_its_fence`, `a_late_rebuilt_validator_needs_no_other_quorum_and_signs_only_in_later_windows`.
