# Retired keys gave a joining validator a forged set

- **Found by** a model that read the code.
- **Symptom.** A validator or an archive that starts from the genesis stored a successor that the leaked keys of a quorum had signed, and then ignored the genuine proof.
- **Cause.** The first valid proof of each number won, and only clients had a `trusted_set`.
- **Fix.** Validators and archives have that setting. Until the stored sets include it, a start verifies each peer's proofs separately, and stores only a history that leads to it. A later conflicting proof at or below it discards nothing.
  `mesa join` writes the latest set that its peers prove, and fails if two disagree. It takes the longest history, because an attacker could lower the anchor with a short one.
- **Rejected.** A halt on conflicting proofs would let those keys, or the proof of an abandoned set, stop every validator.
- **Cost.** `mesa join` needs a running peer or `--trusted-set`. An earlier build refuses a configuration with the key. A trusted set that the restart procedure abandons keeps its node waiting until the setting is changed.
- **What remains.** Without the setting, as in a configuration from `mesa genesis`, an empty disk has only the genesis, from which both histories verify. Even with it, retired keys can still sign sets below the trusted one.
  A node that takes those from one of its peers stalls or halts. An archive [stores no blocks of theirs](retired-keys-forge-blocks.md).
- **Tests.** `retired_keys_give_no_forged_set_to_a_joining_validator_or_an_archive`, on real processes. Without either wait, that node stored the forged set. `known_issue_retired_keys_give_a_forged_set_without_a_trusted_set` shows what remains.
  `known_issue_retired_keys_forge_a_set_below_the_trusted_set` shows, without processes, that the start of a validator or an archive stores a forged set below the trusted one, and then rejects genuine confirmations.
- **No small fix exists for that.** A set's hash does not cover its predecessor, and that format is released, so the proofs cannot tell the two histories apart. Waiting until all peers agree would let one peer stop every start, and peers have no stake by which to weigh them before the sets are known.
  A fix has to take the earlier sets from executed blocks that parent hashes link to the trusted set, which changes how archives and backfills verify.

**Later.** Commit 29957fd9 ("Store only history that hashes link to a trusted result") ended the expected failures `known_issue_retired_keys_give_a_forged_set_without_a_trusted_set`, `known_issue_retired_keys_forge_a_set_below_the_trusted_set`.
