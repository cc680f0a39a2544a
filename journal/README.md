# Design journal

Each entry records one decision: the problem, the options with their measurements, and what failed. An entry describes the code of its time. The [manual](../docs/README.md) describes the present.

[bugs/](bugs/) has one entry per bug, named for its symptom, with the cause and the fix.

## Measurements

- [Where the time goes](where-the-time-goes.md)
- [The first measurement after segments and overload control](first-measurement-after-segments.md)
- [The baseline](baseline.md)
- [Following the bottleneck on 40 machines](speed.md)
- [Toward 500,000 tx/s and a p99 of 40 ms](top-rate.md)
- [Measuring latency across sites](wide-area-measurement.md)
- [Five sites on real machines](five-sites-on-real-machines.md)
- [The final check in five sites](final-check-five-sites.md)
- [The final check on one machine](final-check-local.md)
- [The history check of 0.5.0](history-check-of-0.5.0.md)
- [Measuring small changes on noisy machines](randomized-switches.md)
- [One gateway's capacity](gateway-capacity.md)
- [The load generator](load-generator.md)
- [Priorities and hand-overs of the signature checks](thread-wake-ups.md)
- [The figures of version 0.3.0](figures-of-0.3.0.md)
- [What the fixes after 0.4.0 cost](cost-of-the-bug-fixes.md)
- [Running the benchmark on real hosts](benchmark-on-real-hosts.md)
- [The deployed path on real hosts](deployed-path-on-real-hosts.md)

## Consensus

- [Consensus core](consensus.md)
- [One replica for the validator and the simulator](replica.md)
- [Ed25519 or BLS certificates](certificate-scheme.md)
- [Sending ACKs and votes through collectors](collectors.md)
- [A collector in each site](site-collectors.md)
- [Acking a window's first block before its parent is certified](early-ack.md)
- [Slot deadlines from measured delay](slot-deadlines.md)
- [Routing around slow validators](slow-validators.md)
- [Replacing leaders before their windows](substitute-leaders.md)
- [Censoring leaders](censoring-leaders.md)
- [What dissent and refusals cost](cost-of-dissent.md)
- [Five attacks on the liveness defenses](liveness-variants.md)
- [Block times and stale answers](block-time.md)
- [Finalized reads beside the reference load](finalized-reads.md)
- [Evidence and the naming of faulty validators](evidence.md)

## Network and mempool

- [The peer transport and block dissemination](transport.md)
- [Socket writes and the lane timer](socket-writes.md)
- [Packet loss between sites](packet-loss.md)
- [One accounting rule for peers](peer-accounting.md)
- [Getting a transaction to the right leader, in nonce order](mempool.md)
- [Lanes](lanes.md)
- [One wallet with most of the load](busy-senders.md)
- [Faulty origins](faulty-origins.md)
- [Cancels and quotes before takers](maker-priority.md)
- [The overlay for thousands of validators](overlay.md)
- [5,000 tx/s on 3,000 validators](overlay-shards.md)
- [A backlog waits before admission, and is refused there](overload.md)
- [Leaders pack what a quorum can execute](execution-throttle.md)
- [A wallet's backlog counts as a few skips](packer-skip-budget.md)
- [The mempool's wallet table is sparse](sparse-wallet-table.md)
- [One copy of a batch per link](site-relays.md)
- [Detours around a cut or slow link](detours.md)
- [Temporary sequences and deadlines in the mempool](temporary-sequences-in-the-mempool.md)

## Execution

- [Scheduling a block's transactions](scheduler.md)
- [The primary's CPU time per transaction](execution-cost.md)
- [Packed wallets and accounts](compact-state.md)
- [400M accounts on one validator](full-state.md)
- [Growing the primary's tables](table-growth.md)
- [The prefaulted heap](heap-prefault.md)
- [Signature verification](signature-verification.md)
- [Verification on arrival](verification-on-arrival.md)
- [Dividing the signature checks](signature-division.md)
- [Payment logs in the primary executor](payment-log-index.md)
- [The primary on 1,000 markets](many-markets.md)
- [Why cores are idle at the ceiling](idle-cores.md)

## The guard and the auditor

- [The guard's pipeline, undo and evidence](guard.md)
- [The auditor's design](auditor.md)
- [Invariants against a bug that both executors share](auditor-invariants.md)
- [The auditor's memory](auditor-memory.md)
- [The auditor's batch verifier](auditor-signatures.md)
- [The auditor's verdict cache](auditor-verdict-cache.md)
- [Checking what clients are served](served-answers.md)
- [Checking outcomes and balances before they are sent](check-before-sending.md)
- [The completeness of a history page](page-completeness.md)
- [Planted bugs between the executors and the screen](planted-bugs.md)
- [Ten rare bugs against the checks before sending](rare-planted-bugs.md)
- [Many markets in the auditor](auditor-markets.md)
- [Payment ids in the auditor](auditor-payment-ids.md)
- [The invariant scan without a record per wallet](auditor-scan.md)
- [The served check keeps sums instead of a copy](record-sums.md)
- [Verified groups in place of the auditor's copy](auditor-verified-groups.md)

## Ledger rules

- [Rules version 2](rules-version.md)
- [Rules for banks, market makers and validator changes](rules-version-3.md)
- [Rules version 4](rules-version-4.md)
- [Rules version 5: trade nonces, one freeze, and client fields](rules-version-5.md)
- [Operators approve a rules version](rules-approval.md)
- [Batches, card holds and cancel-only markets](batches.md)
- [The hold fee](hold-fee.md)
- [Rules version 7: payment ids, deadlines, acceptance and capacities](rules-version-7.md)

## Storage and history

- [The block log](block-log.md)
- [Snapshots and state sync](snapshots-and-sync.md)
- [The history index](history-index.md)
- [Finding and repairing damaged history](history-repair.md)
- [Only history that hashes link to a trusted result is stored](linked-history.md)
- [Old history is in an object store, with one index across volumes](history-store.md)
- [The cost of storage per transaction](storage-cost.md)
- [Stored data that is zeroed, deleted or another node's](storage-identity.md)
- [A full disk ends no validator](full-disk.md)
- [The disk growth of an idle validator](idle-growth.md)
- [Segments and a change log](segments.md)
- [State sync fetches one verified segment at a time](state-sync-by-segments.md)
- [One base table](one-base-table.md)
- [Stalls without a fault](history-stalls.md)

## Serving clients

- [Gateways](gateways.md)
- [Archives](archive.md)
- [Access control](access-control.md)
- [Fairness among RPC clients](rpc-fairness.md)
- [JSON or a binary submission stream](submission-stream.md)
- [Answering clients without waiting for a slow machine's executors](early-outcomes.md)
- [Subscriptions and history reads](subscriptions.md)
- [A wallet's order events](order-events.md)
- [The postings feed](postings.md)
- [Balances at one height](past-balances.md)
- [TLS in the nodes](tls-in-the-nodes.md)
- [Hiding nonces and guardians](private-nonces.md)
- [Outcomes on a gateway do not wait for its executors](gateway-latency.md)
- [A finalized read on a gateway takes one round](gateway-reads.md)
- [A second gateway reports outcomes from standby copies](two-gateways.md)
- [Looking up a payment id](payment-lookups.md)

## Clients and commands

- [Paying once, and showing the right result](payment-safety.md)
- [How a client learns that a transaction has ended](transaction-outcomes.md)
- [One outcome tracker per client library](outcome-tracker.md)
- [The payment queue](payment-queue.md)
- [Payouts beside other payers, in batches, and by id](payout-rounds.md)
- [Clients select validators and hedge](validator-selection.md)
- [The TypeScript client](typescript-client.md)
- [External signers](signers.md)
- [Sponsors outside the executors](sponsors-and-drafts.md)
- [Wallet addresses](wallet-addresses.md)
- [Commands accept only what they understand or can verify](understood-input.md)
- [Values of later versions in clients](later-versions.md)
- [Clients across a disaster recovery](successor-clients.md)
- [The commands pin a chain on first use](chain-pins.md)
- [Clients on real networks](clients-on-real-networks.md)
- [A payout needs its total](control-totals.md)
- [Payment ids in the client and the commands](payment-clients.md)
- [Payment ids in Python and TypeScript](scripting-payments.md)

## Operations

- [Monitoring](monitoring.md)
- [One definition of health, durable files, and the upgrade from ff3b092f](health.md)
- [Changing the validator set](validator-changes.md)
- [How a validator process joins and leaves](joining-validators.md)
- [Disaster recovery through a successor chain](disaster-recovery.md)
- [What a restart derives, and what it refuses](restart-derivation.md)
- [Returning validators](returning-validators.md)
- [What the code assumes about its libraries and the operating system](library-assumptions.md)
- [The length of the manual](manual-length.md)
- [A quick start that builds in four minutes](quick-build.md)

## Testing

- [What the simulator and the model checker run](simulator-fidelity.md)
- [Simulating the shipped storage](storage-simulation.md)
- [The benchmark's history checker](history-checker.md)
- [The promise checker](promise-checker.md)
- [A validator that lies in every field](altered-replies.md)
- [Contradictions between the manual, the design brief and the product](promise-contradictions.md)
