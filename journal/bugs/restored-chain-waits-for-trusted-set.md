# A restored chain waited for a set of the old chain

- **Found by** a model tester of block times and validator changes, who followed the manual's restore.
- **Symptom.** Validators that `mesa join` had configured passed `--initialize`, and then waited without end for a peer that proves `trusted_set`. With 1/3 of the stake, the successor had no block. A reused archive configuration waited too.
- **Cause.** The key names a set of the old chain, and neither the manual nor a command said to remove it.
- **Fix.** The manual removes the key. `--initialize` refuses a hash other than the genesis set's, and an archive exits once every validator answers without the set. Both name the remedy.
  Ignoring the key on a successor was rejected: that chain's own retired keys could then forge a set.
- **Cost.** A new archive whose listed validators all lag behind `trusted_set` exits instead of waiting.
- **Test.** `a_trusted_set_of_another_chain_fails_at_once_with_the_remedy`.
  Without the check, `--initialize` succeeded in it. The archive half was not run without its fix.
