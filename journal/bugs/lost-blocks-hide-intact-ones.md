# Lost blocks make a new gateway refuse up to 4,095 intact ones

- **Found by** a model tester of nodes, as a regression of [the links](store-forges-records.md). It is open.
- **Symptom.** A store of 0.4.0 had lost heights 3,901 to 4,000. A new gateway answered `history_unavailable` for 113 of 148 sampled payments, and a gateway of the earlier build for 3. Below a gap of 1,001 to 2,000, a new gateway refuses 1 to 2,000.
- **Cause.** A link needs every result from the next checkpoint down, and peers share only every 4,096th. Neither a gap nor a store of 0.4.0 has copies of the lost results.
- **Proposed fix.** Anchor the link at a block's stored confirmation if the current validator set has signed it. The storage crate verifies no signatures today, and no fix was attempted. Blocks of [earlier sets](backup-without-last-volume-serves-nothing.md) would stay unavailable.
- **Why the links stay.** Without them a gateway serves forged records. A refusal is no wrong answer, and `trusted_results` ends it.
- **Test.** `known_issue_lost_blocks_make_a_new_gateway_refuse_intact_ones` is expected to fail.
