# An ended chain accepted the cursor of a lost block

- **Found by** four model testers.
- **Symptom.** A recovery lost up to 256 blocks that an export or a subscriber had read, or kept other blocks at their heights. The reader finished from the archive without an error, and kept payments that the ledger lacks.
- **Cause.** A sealed archive allowed a cursor to lead, as a lagging validator must. Below its last block it compared only heights, although its unconfirmed last blocks can conflict with lost, finalized ones.
- **Fix.** The archive refuses a cursor above its last block. Above its last confirmed block, the Rust and Python clients require the cursor's block id, which subscriptions record, and compare it with `lastConfirmed`. The error names the height to resume from. TypeScript connects to no ended chain.
- **Rejected.** The server cannot refuse all of those heights, because its own pages and reconnections use them.
- **Not a bug.** At or below the last confirmed height, the id is ignored. A cursor's block was confirmed, and two conflicting confirmed blocks need 1/3 of the stake to sign both.
- **Cost.** A cursor in those few blocks that has no id is refused even if its block was kept. Resuming from the named height always works.
- **Tests.** `an_ended_chain_accepts_only_the_cursor_of_a_kept_block`, and `test_an_ended_chain_accepts_only_the_cursor_of_a_kept_block` in Python.
