# An upgraded sealed archive hashed its whole chain for an old read

- **Found by** a model tester of the operator's tools, as a regression of [the links](store-forges-records.md).
- **Symptom.** On a sealed archive that 0.4.0 had written, the first read of height 426 of 280,171 took 12.7 s and 28,361 reads of the store, again after each restart. One lost volume made every earlier block `history_unavailable`.
- **Cause.** That release copied no checkpoints, an ended chain has no peer that supplies them, and the archive kept those that it derived only in a cache. So every link started at its first local block.
- **Fix.** The archive derives the absent checkpoints in the background, from the newest down, and keeps them in `source-checkpoints`. Later losses then hide at most 255 intact blocks. The upgrade step, a copy of any former node's `checkpoints` under that name, spares the derivation and also covers earlier losses.
- **Rejected.** [Linking from a confirmation](lost-blocks-hide-intact-ones.md): the keys of an ended chain are retired, and may be the reason for its end.
- **What no fix covers.** If a volume was lost before the derivation and no node's `checkpoints` remain, nothing that the archive trusts covers the earlier blocks. The operator can name one in `trusted_results`.
- **Cost.** One pass over the stored blocks' heads, during which a read far below it is slow or fails. Each start looks up one checkpoint per 4,096 blocks.
- **Test.** `an_ended_chain_without_checkpoints_derives_them_once_and_before_any_read`.
- **Second reader**, a model, from the code. The argument holds for a chain with one validator set, since a hash covers only earlier blocks. After a change it is too strong: the archive's stored set proofs have finalized results, which the store's writer cannot alter, and which could link the blocks up to the last change. They name no heights, so that needs a search, and is no small fix. A copy of `checkpoints` covers more.
