# `wallet link` accepted a stranger's wallet on one validator's word

- **Found by** a model tester of the commands.
- **Symptom.** A validator reported the user's key for another wallet. `wallet find` and `wallet link` exited with 0, and payments to the key file went to the stranger.
- **Cause.** Both compared the key with an unproven `getWallet`, although an account proof holds the owner's record.
- **Fix.** Both compare the keys with that record. A second listed validator must report the same keys and guardians.
- **Wrong guesses.** The record's policy index does not mean that guardians exist, because their removal keeps it. Proving a key file at each payment would have failed every such payment on a 0.3.0 validator, and the file's id is already proven when it is recorded.
- **Regressions**, found by a model tester of the fix. My first version took the keys from the proof and the guardians from the earlier answer, so an owner who alternated between two states got 21 of 150 links accepted. It also skipped the check of the answer's wallet id, and compared only the guardians with the second validator, so a replayed old proof passed.
- **Cost.** One proof per wallet. Both commands need an upgraded validator.
- **Open.** With one address, a wallet's guardians and the age of its state are that validator's word. The state commits to the policies, but no method proves one, and a refusal would leave the users of a single public endpoint without a remedy.
- **Tests.** `forged_keys_and_guardians_link_no_wallet`, which linked the wallet before the fix, `wallet_is_neither_linked_nor_found_from_two_states` and `replayed_state_of_a_wallet_is_compared_with_a_second_validator`, which fail on the first version, and `known_issue_the_only_listed_validator_hides_a_guardian`.

[A later design](../understood-input.md) closed the open case.

**Later.** Commit 4d5353d9 ("Refuse an unproven answer of one node without --trust-node") ended the expected failure `known_issue_the_only_listed_validator_hides_a_guardian`.
