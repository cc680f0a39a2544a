# A destroyed key let two successors finalize

- **Found by** a model tester of the operator's tools.
- **Symptom.** One of five sites was destroyed, and the others were split into two pairs. Each pair truthfully passed `--destroyed 4` and dropped the other. Both successors ran, and spent the same funds.
- **Cause.** A destroyed key counted as kept, and as a statement for every successor. The proof needs a correct key that signed both statements, and the intersection had only the destroyed one.
- **Fix.** The quorum formula applies to the undestroyed stake U of each retired set: step 2 needs over U/2 kept, and `--initialize` needs real statements of min(kept, ⌊2U/3⌋ + 1), and always of over U/2.
- **Rejected.** Raising `required_stake` would change the chain id of equal sources, and leave written successors unsafe. `compute_statement_stake` derives the threshold from the unchanged genesis instead.
- **Remaining limit.** A key can sign for one successor and be destroyed afterwards. To the other partition that equals a key that never signed, so no rule distinguishes them, short of removing `--destroyed`. The proof counts such a key as faulty.
- **Cost.** With destroyed keys, more operators must retire. A successor that 0.4.0 wrote for half of the undestroyed stake or less starts only with a dropped validator's statement.
- **Tests.** `no_split_of_the_stake_lets_two_successors_collect_their_statements`, `a_destroyed_key_counts_for_neither_of_two_partitions`, and `released_successors` on a fixture of 5375cf57.
