# A restart reverted a payment that was finalized after it

**Found by** a model tester of the operators' tools. Another found the halted and the `starting` survivor.

**Symptom.** A validator with a damaged log was listed as lost, kept its later blocks, and started after the others. They synced to its snapshot, dropped their own finalized chain, and stayed `ready`.
Started together, they never resumed. A halted or `starting` survivor did the same without any damage. A recovering validator counted as a survivor, so `apply` refused a restart that was needed, and a removed validator's export was refused.

**Cause.** The procedure is a rollback, but `export` and `apply` read only the signer state, which is persisted only around signing. State sync and backfill took a valid confirmation for proof that a block is on the local chain.

**Fix.** `StoredChain` reads the snapshot and the log as a start would, for both commands. Any directory with blocks exports, identified by key, and only intact signer states count toward the quorum.
`apply` derives the plan and the sets from the exports before it writes, prints a plan id, and refuses a directory above the plan or on another chain.
Snapshots, backfilled batches and a stalled catch-up are compared with the local chain, and a conflict halts the node.
If a snapshot's sources cannot show the link, it is refused if a quorum lacks its block. That rests on unsigned replies, so it halts nothing.

- Refusing a directory with later *blocks* would be wrong, since healthy survivors have uncertified ones. It is certificates and snapshots that a start cannot ignore.
- My first version exported only acked blocks above the certificate, and lost the last confirmed block of a survivor that was not signing: its confirmation waits for the next log write. It now exports the logged ones.
- I first failed a download whose source did not answer for the local height. A source with damaged history there would then never supply a snapshot.

**Cost.** Restart point format 4; exports of earlier builds are refused. Both commands verify the snapshot and read the log above it. A state sync fetches one more block.

This left three bugs: [abandoned blocks in a state sync](state-sync-takes-abandoned-blocks.md), [a log with a hole](restart-loses-blocks-above-hole.md) and [a returning validator](returning-validator-halts-ledger.md).

**Tests.** `crates/cli/tests/recovery/restart*`, with a seeded random test; `crates/consensus/tests/restart.rs`; `a_snapshot_of_another_chain_is_not_published` and the three tests after it.
