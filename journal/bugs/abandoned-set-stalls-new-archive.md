# The confirmation of an abandoned set stalled a new archive

- **Found by** the author of [another fix](archive-with-an-abandoned-set.md), by reading, and reproduced on real processes behind proxies.
- **Symptom.** A new archive never got the last blocks below a fork if their only holder had no confirmation between them and the start of an abandoned set.
- **Cause.** The linked part of a page was verified only with the next confirmation of the same source.
- **Fix.** If that confirmation is invalid, the linked blocks are verified together with the next confirmed page of each source in turn. The checks and the sets are the same.
- **Rejected.** Verifying with the source's own sets would accept signatures of sets that the chain never had.
- **Cost.** Up to one more page from each source, only for a page that failed before.
- **What remains, by reading.** While no validator answers, an archive can still copy an abandoned set with the [abandoned blocks](archive-takes-unlinked-blocks.md). It also takes proofs from any validator that has reached the tip's height, even one that missed the restart. It [deletes such a proof](abandoned-set-proof.md) once its finalized chain contradicts it.
- **Test.** `a_new_archive_takes_shared_blocks_whose_first_confirmation_is_of_an_abandoned_set`. A proxy removes the source's earlier confirmations. Without the fix, the archive stays at height 0.
