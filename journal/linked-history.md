# Only history that hashes link to a trusted result is stored

## Problem

A node accepted an old block on its confirmation wherever it could not follow parent ids to it. Two kinds of wrong blocks have valid confirmations: those that the former restart procedure abandoned, and those that the leaked keys of a retired set sign.
Each consumer had its own guess at the real chain: the backfill asked for restart plans and counted holders, a snapshot had witnesses, and an archive polled the validators before every write and recognized halted sources by a message prefix.
Expected-failure tests showed five ways past those checks.

## Decision

One `ChainVerifier` in the crate `sync` follows result hashes down from trusted results, for validators and archives. There is no fallback. `docs/storage.md` lists the trusted results.

| Question | Options | Choice |
| --- | --- | --- |
| What links blocks | Parent ids while the set has never changed, since the log has a second copy of each header; or always result hashes | Result hashes, so there is one walk. A result that is damaged on every holder now also disconnects the blocks down to the next checkpoint |
| Checkpoint interval | 4,096 heights take 76 kB a day at 10 ms slots, and 256 take 1.2 MB | Both. With 4,096 alone, `a_removed_validator_serves_history_while_its_successor_lacks_it` failed: the successor had once executed those blocks, and could not link them. Fetching every 256th from 39 peers would move about 16 GB per year of chain, so a node keeps those only for itself |
| Migration | Let the scrub verify every link; or copy checkpoints only from above the highest gap | The latter. A gap was closed only if the ids at both ends matched, and peers supply the lower checkpoints. Blocks that an earlier build stored below a gap are not checked again |
| An empty validator | Require `trusted_set`; write the genesis set's hash into each configuration; refuse only once a peer shows a later set | Require it. The genesis hash adds nothing to the genesis, and retired keys can pretend that the set never changed |
| A new archive | Require `trusted_set`; or take the set that most of `validator_addresses` prove | The latter. Its operator would copy the hash from those same addresses. A validator's `peers.json` lists the genesis validators, so it gives no such default |
| Sets below the trusted one | Link each proof's results to the tip; change the set's hash to cover its predecessor; take them from over 1/3 of the trusted stake | The last. Validators have pruned those results, and the hash is a released format. The query's TLS key identifies a member |
| An archive's later sets | Poll a holder every 128 slots; or fetch a proof when its own blocks have scheduled the set | The latter, which needs no poll |
| An archive's new blocks | Ask the validators for every page; or only until it has reached their signed heights | The latter. No new fork can have valid confirmations, so a confirmed descendant of a recent block is on the chain |
| The engine's form | A hand-written state machine; or one `async` task that `handle_input` resumes | The task. The logic for slow links kept its structure, and its tests now run in simulated time |

An archive still copies blocks over RPC with its own rotation of sources. It shares the verifier, the parent walk and the stake tally, but not the engine or its peer selector.

## Cost

Four validators, the archive and `mesa bench --rate 3000 --accounts 20000` shared four cores of a loaded host, over loopback and on tmpfs. One validator was wiped, and a new archive started once it had recovered.
Release builds ran alternately. At height 4,500 the validator always chose replay. A long chain and a real round trip are not measured.

| Seconds until ready with complete history | ff3b092f | Linked history |
| --- | --- | --- |
| Wiped validator, height 2,000 | 1.7, 1.5, 1.7 | 1.8, 1.4, 1.2 |
| Wiped validator, height 4,500 | 2.9, 2.5, 2.4 | 3.3, 2.7, 2.6 |
| New archive, height 2,200 | 2.8, 3.0, 2.6 | 2.7, 2.9, 3.1 |
| New archive, height 4,800 | 4.8, 4.6, 4.2 | 4.8, 4.6, 3.8 |

With seven pruning validators, of which one was paused, a snapshot and its backfill took 4.6 s before and 4.8 s after. That is one run each, and the latter had the test profile.

## Wrong guesses

- The archive first trusted a result as soon as over 1/3 of the stake had reported it through `getBlock`. Those answers are not signed. In a test, a proxy's forged hash stalled the archive until its next start, and by reading, an intermediary could have had unconfirmed blocks stored. A reported result now needs a confirmation too.
- It kept the validators' reported set after the reports had stopped, and then counted the stakes of a set that its own blocks had replaced.
- Linking the backfill and the snapshot left the catch-up of consensus, which replays any certified chain from the genesis. `ReplayFilter` drops a proposal below `trusted_set` until over 1/3 of the current stake has its result.
- That filter existed only in a process that was given the hash, so a restart during the catch-up lost it. The data directory now keeps the hash.
- The walk began at the highest needed height, and went on below each failure. With pruned peers, 64 checkpoints cost 64 failed requests. One silent peer or a round trip of 150 ms then exhausted every step, and no later damage was repaired. The walk now takes the lowest heights first, and ends at its first failure.
- Checkpoints were restored by the maintenance thread, but a start prunes before that runs. Each pruning now restores those of its own heights.

## Blocks above a hole

A snapshot skips the logged blocks above a hole that no peer fills in time. Executing them in the validator would need a second pair of executors and the old snapshot.
The recovery command already replays whatever its sources hold, and the history that it writes contains its payloads. So the operator moves that directory into the validator, which needed no code.

## Stored blocks of an abandoned chain

Linking covers the blocks that a node takes from others. Those that an earlier release has stored were still trusted, and `mesa recover apply` may have abandoned them. If every peer has pruned the heights above them, nothing contradicts them, and the directory looks like that of a validator that was down for longer than its peers' retention.

| Option | Cost |
| --- | --- |
| Halt on every gap that no peer fills | It also halts each correct validator that was down for long, on any chain |
| Compare the own checkpoints with the peers' | Peers that pruned before their upgrade have none, and up to 4,095 blocks follow the last one |
| Answer `history_unavailable` for an earlier release's blocks below such a gap, until a peer or `trusted_results` links them | It closes both triggers, but needs the height of the upgrade on disk and hidden ranges in the history. It also hides correct blocks of a released directory. Not built |
| An upgrade step: empty the directory of a validator that missed the procedure | It relies on the operator |
| **Hide every unlinked block below a gap, on a chain with a version 1 genesis** | Chosen. Only those chains could run the procedure, so no height of the upgrade is needed. That height would also have missed the abandoned blocks that the new release replays from its log. After a state sync, correct blocks are unavailable until the first backfilled batch |

A backfilled batch links the blocks below it only if no unlinked block lies above it, because the walk may have started at that block.
Before it has installed a snapshot, a validator that missed the procedure has no gap, and cannot be told from one that lags. It then still answers reads that ask for no freshness.

## What has no fix

If a payload is destroyed in every copy, no node can execute the blocks between it and the next snapshot, so their receipts cannot be recomputed. Waiting instead of installing the snapshot would only keep the validator from voting.
Those blocks were confirmed by a quorum, whose members delete them only once every listed archive has them, or with `prunes_without_archive`.
