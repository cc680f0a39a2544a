# Retired keys could forge the receipts of genuine blocks

**Found by** reading, during the [fix for forged blocks](retired-keys-forge-blocks.md), and reproduced with scripted peers.

**Symptom.** A backfill stored a peer's other receipts for the chain's own blocks, if the keys of the set at their slots had confirmed them. An archive's repair had the same check.

**Cause.** Parent ids link only headers and payloads. A result rested on its confirmation, and neither a backfill nor a repair executes blocks.

**Fix.** Once the chain has a second set, both follow the parents of result hashes, which cover the ids too. So does an archive below `trusted_set`.
Without a change of validators they keep following headers: no key has retired, and a peer can read a header from its log if its history is damaged.
Comparing only the result at the top of a gap would notice the forgery after the lower blocks were stored.

**Cost.** One new object on the Sync channel. Release 0.3.0 ignores it and supplies whole blocks, as for headers.

**What remains.** Below a block that no holder has, nothing links either result to the stored chain, so confirmations still suffice; refusing would lose the history that only a removed validator holds. `known_issue_retired_keys_forge_history_below_a_block_that_no_holder_has` shows it.
By reading, such a result also halts an archive that follows the validators' anchor, when its executors disagree with it.

**Test.** `a_backfill_stores_no_result_that_only_retired_keys_have_confirmed`, which stores the forged results if headers are followed. The archive's repair has no test with a forgery.

**Later.** Commit 29957fd9 ("Store only history that hashes link to a trusted result") ended the expected failure `known_issue_retired_keys_forge_history_below_a_block_that_no_holder_has`.
