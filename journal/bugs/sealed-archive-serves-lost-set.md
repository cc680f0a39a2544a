# A sealed archive served the proof of a validator set that the recovery had lost

- **Found by** a model tester of the operator's tools.
- **Symptom.** A change was approved in blocks that the recovery lost. An archive with those blocks was sealed, and its `getSetProofs` returned that set, with results of lost blocks.
- **Cause.** The archive loads every proof of `validator-sets`, and sealing limited only its blocks.
- **Fix.** After its replay, and before it serves clients, a sealed archive forgets the sets above that of its last state. The file keeps them, because the directory can be a source of a later attempt.
- **Cost.** None.
- **Test.** `a_sealed_archive_keeps_but_does_not_serve_the_proof_of_a_lost_set`.
