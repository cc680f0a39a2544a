# A superseded attempt whose payments were pruned counted as empty

- **Found by** a model tester of the operator's tools, by reading.
- **Symptom.** Step 3 discarded a running attempt with `--accept-height`, which all operators pass, instead of `--discard-height`.
- **Cause.** It looked for a header with entries, and pruning or a state sync leaves no header of the earlier blocks.
- **Fix.** The attempt counts as empty only if its headers link down to height 1.
- **Cost.** A pruned attempt without any payment needs `--discard-height` too.
- **Test.** `the_accepted_height_discards_no_pruned_block_of_a_superseded_attempt`.
