# The postings export skipped a successor's first blocks

- **Found by** model testers of the operator's tools, of regressions, and of a bank's work.
- **Symptom.** `--after-height` with a height of the ended chain exited with 0 once the successor had passed it. Before that it was refused, but had already stored that cursor, so the corrected command skipped the same blocks. `--guardian` of a wallet that does not exist exported nothing, with status 0.
- **Cause.** The command attached the connected chain's id to the user's height, and wrote the cursor file before a node had checked it.
- **Fix.** The height has the chain of `--after-chain`, which a successor requires. The cursor file is created after the feed has opened, and the guardian is read first.
- **Cost.** On a successor, a script that rotates the output needs the new option. The summary prints the chain id.
- **Tests.** `an_export_of_a_successor_needs_the_chain_of_its_height` and `a_refused_export_stores_no_cursor`.
