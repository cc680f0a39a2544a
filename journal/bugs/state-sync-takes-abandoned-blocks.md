# A backfill and a snapshot download took abandoned blocks

**Found by** reading an [earlier fix](restart-reverts-finalized-payment.md), and reproduced with scripted peers.

**Symptom.** After a restart, a backfill stored and served a peer's abandoned blocks until they met the stored chain. A pruned peer's abandoned snapshot replaced the finalized chain if no quorum was connected.

**Cause.** A confirmation stays valid after its block is abandoned. A backfill runs upward, because a volume only appends, but only the top of its gap is anchored. A snapshot was accepted unless a quorum contradicted it.

**Fix.** A backfill first follows the parent ids down from the stored chain, and accepts only those ids. It keeps one id per 1,024 heights and derives the others again, so memory stays small. An archive's repair does the same.
A validator that has applied a plan, or has ever lost its signer state, installs a snapshot above the plan only if headers link it to its chain, or if over 1/3 of the stake supplies its block.

- Asking only peers that have the block above the gap needs no headers, but a faulty peer can serve both chains. For the same reason, a source's copy of the local block is no longer enough for a snapshot.
- Requiring 1/3 for every snapshot would end the catch-up from one pruned peer. A validator with its original signer state is on no restarted chain, so it keeps that. One that has recovered cannot know whether a restart preceded it.
- My first version stored nothing below a header that no peer has. A successor then never got the history that only a removed validator held, and a test failed.
  Once the denials prove that no holder of that header remains, the blocks below it are accepted on their confirmations, except above a restart plan's slot.
- Release 0.3.0 ignores the request for headers, so whole blocks replace it for such a peer. Otherwise the first upgraded validator could not repair its history.

**Cost.** A backfill reads each header once or twice more, and stores nothing until it has walked its gap. From 0.3.0, and in an archive, it downloads the gap two or three times.
An archive repairs nothing below a header that no source has. A validator that has recovered once needs more than one pruned peer for a state sync; the ledger needs those peers anyway.

A validator that started empty after a restart [asks its peers for that slot](backfill-without-a-restart-plan.md).

**Tests.** `crates/validator/src/state_sync/tests/abandoned_chains.rs`, whose first cases were expected failures before, and `only_ancestors_of_the_stored_chain_are_linked`.
