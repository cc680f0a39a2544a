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

**Without the records.** If both were lost, the exports were applied again within 24 hours, and every validator with the later chain was down, the chain still forked.
The started validators' disks were then those of the first restart, so some disk must take part in both. The plan now names one exporter, its witness.
`apply` gives a rebuilt directory a nonce, and that validator signs only once the witness has stored it. The witness stores one per validator and export, and one that has lost its own disk admits nobody.

- Waiting for every validator, or every exporter, would let any dead machine block the restart. A fixed witness needs one.
- Waiting only for the witness's certificate would miss a witness that stopped before it saw the later chain.
- A challenge from each empty disk that the exports answer needs a second round among all operators, and breaks the released procedure.

**Cost.** The ledger resumes only while the witness runs; otherwise operators repeat the procedure with it as lost. The new file `restart-plan.json`, and one new request on the Sync channel.
A faulty witness can admit twice, which matters only after all of the errors above. A rebuilt validator that starts after the ledger has resumed signs no block for two windows.

**Tests.** The expected failure that preceded the first one showed that `apply` took the exports again; the fork itself is the tester's. `used_exports_fork_nothing_although_both_records_of_their_use_are_lost`, `a_witness_admits_one_rebuilt_state_per_validator_and_export`, `a_rebuilt_validator_signs_and_replies_only_once_it_is_admitted`, `an_empty_disk_refuses_the_exports_of_an_earlier_restart`, `a_rebuilt_validator_recovers_only_if_it_has_signed_above_its_fence`, `a_late_rebuilt_validator_needs_no_other_quorum_and_signs_only_in_later_windows`.
