# After the genesis quorum had retired, a new archive took nothing from a halted one

- **Found by** the author of [another fix](trusted-set-needs-one-source.md), by reading, and reproduced on real processes.
- **Symptom.** The replacement of a halted archive stayed at height 0 if the validators had pruned.
- **Cause.** A source that had halted on a conflict supplied only ancestors of a block that over 1/3 of the stake had. A new archive weighs the validators by an earlier set, in which the running ones had at most 1/3.
- **Fix.** Such a source also supplies the ancestors of the block of the validators that answer. The archive takes the same blocks from those validators if they have not pruned. Without such a link the source still fails, and it never supplies the anchor of `trusted_set`.
- **Rejected.** Weighing by the latest set would count one that has not started, or that a restart has abandoned.
- **Cost.** If only validators that missed the restart answer, a new archive follows them although they have pruned. That is the [known limit](archive-takes-unlinked-blocks.md) while at most 1/3 of the stake answers.
- **Test.** `a_new_archive_takes_shared_blocks_from_a_halted_one_after_the_genesis_quorum_has_retired`, with and without `trusted_set`. A proxy denies the validator's first page. Without the fix, the archive stays at height 0.
