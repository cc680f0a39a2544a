# A minority recovered beside the successor of a destroyed majority

- **Found by** a model that read the proof of [an earlier fix](destroyed-key-starts-two-successors.md).
- **Symptom.** Validators 0 to 2 of five start a successor, add validators, and are destroyed. Validators 3 and 4 truthfully pass `--destroyed 0,1,2`, and both chains finalize.
- **Cause.** `--destroyed` says that the keys will sign nothing more. The proof also needs that they have not handed the ledger to other keys, and no command asked for that.
- **Why no protocol can detect it.** Take three runs in which 3 and 4 hear nothing after the disaster. In A, 0 to 2 are destroyed at once, and 3 and 4 must be able to recover. In B, 3 and 4 are gone for good, and 0 to 2 must be able to recover, and then to replace themselves with 5 to 7. In C, 0 to 2 act as in B and are destroyed, and then 3 and 4 act as in A.
  Validators 3 and 4 have equal keys, disks and messages in A and C, and 5 to 7 in B and C. So both chains finalize in C. Only a fact from outside the nodes separates A from C.
- **Fix.** Step 3 refuses a successor that declares over half of a retired set destroyed, until each operator states that fact with `--no-other-chain`. With half or less destroyed, every other successor has a surviving signer. Two chains therefore need a faulty key or a false declaration. The option also covers a validator change that the destroyed majority made on the predecessor.
- **Rejected.** Forbidding the recovery of a minority would end the ledger in A. Keeping an original signer in every quorum of a successor would forbid replacing validators in B. Telling the dropped validators of the start does not reach those that are cut off.
- **Cost.** One more option in that recovery. The chain id is unchanged. A false declaration still gives two chains.
- **Test.** `a_minority_retires_only_after_it_has_excluded_a_chain_of_the_destroyed_majority`.
