# Retired keys give a joining validator a forged set (open)

- **Found by** a model that read the code.
- **Symptom.** A core that starts from the genesis adopts a successor that the leaked keys of a quorum signed. It then ignores the genuine proof, without a halt.
- **Cause.** The first valid proof of each number wins, and a validator has no `trusted_set`.
- **No fix yet.** A halt on conflicting proofs would let those keys stop every validator. A trusted hash is a new setting.
- **Test.** `known_issue_retired_keys_give_a_joining_validator_a_forged_set`.
