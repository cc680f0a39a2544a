# A destroyed key let two successors finalize

- **Found by** a model tester of the operator's tools.
- **Symptom.** One of five sites was destroyed, and the others were split into two pairs. Each pair truthfully passed `--destroyed 4` and dropped the other. Both successors ran, and spent the same funds.
- **Cause.** A destroyed key counted as kept, and as a statement for every successor. The proof needs a correct key that signed both statements, and the intersection had only the destroyed one.
- **Fix.** `--initialize` needs real statements of min(kept, ⌊2U/3⌋ + 1) of the undestroyed stake U of each retired set, and always of over half of its total stake T, or all of U. Step 2 refuses a `--drop` that leaves less.
- **Wrong guess.** The first fix required only over U/2, and claimed that no rule could exclude keys that sign and are destroyed afterwards. A second model tester ran that case: 0 to 2 started a successor, 1 and 2 were destroyed, and 3 and 4 passed `--destroyed 1,2 --drop 0`. Both chains spent the same funds. The enumeration test had let a declared key sign for neither successor.
- **Rejected.** Raising `required_stake` would change the chain id of equal sources, and leave written successors unsafe. `compute_statement_stake` derives the threshold from the unchanged genesis instead.
- **A later find.** [All signers of a successor can be destroyed](destroyed-majority-has-continued.md).
- **Cost.** With destroyed keys, more operators must retire, and none can be dropped while half of T or less is kept. A successor that 0.4.0 wrote with less starts only with dropped validators' statements. One that has started keeps running, because only `--initialize` checks them.
- **Tests.** `no_split_of_the_stake_lets_two_successors_collect_their_statements`, `a_destroyed_key_counts_for_neither_of_two_partitions`, `keys_that_are_destroyed_after_their_statements_start_no_second_successor`, and `released_successors` on a fixture of 5375cf57.
