# Disaster recovery through a successor chain

## The problem

Two procedures existed. The restart (`recover export` and `apply`) kept the chain id, so the blocks that it abandoned kept valid signatures, and every consumer of blocks had to guess the real chain.
35 of 235 bug entries and 8 known issues came from that. It also needed an intact, leader-signed log, edited the only copy, and could not resume from a snapshot without a later block.
The restore (`from-archive`) used a new chain id and had none of those bugs, but it read one undamaged archive, and nothing stopped the old chain. Neither could drop a validator whose key was gone.

## Options

| Option | Verdict |
| --- | --- |
| Fix each case | Tried for several releases. The number of open issues stayed the same |
| Sign a restart number in every statement | Keeps one history, but needs a new proof type in every client, a wire change and a second operator round. Not built |
| A successor chain for every disaster | Chosen. The chain id already is such a number. It costs a split history and a new id for clients |

## Reading the sources

The first sketch sorted records into files by height. It needed special cases for a root without a height, for forks, and for a payload and a header from different sources.
A temporary database (`redb`, one transaction that is never committed) keyed by hash needs none: a wrong or imitated entry is simply never referenced. So the log scan may guess freely. It needs no salt and no batch frame, and tries every offset.

- Only verified certificates enter the index. Verifying lazily would be faster, but one lying source could then shadow a valid certificate of the same block, so every copy would have to be kept.
- Set proofs are a guess that the replayed state corrects, after which the sources are read again. That one loop covers lost proofs and the proof of an abandoned set. Two valid proofs of one number were first settled by their hashes, but retired keys could then win with a forged set and a snapshot above a gap, so they are refused.
- The first sketch allowed a snapshot without a confirmation if a later confirmed result matched. Requiring a confirmation whose root is the snapshot is simpler, and the log has it if the sidecar is lost.
- The old procedure left rules B1 to B4 for uncertified blocks to the restarted consensus. Offline, a signature check alone would let a lying source displace an honest leader's block with its own, so the command builds a block tree with the leader schedule.
- From rules version 5, an uncertified block's timestamp becomes the successor's lowest time, and no quorum has checked it. One that is ahead of the local clock needs `--accept-height`. This is the only input besides the files and the options.
- The archive first had only the blocks that headers link to the tip. A survivor that had just installed a snapshot then lost its whole earlier history to a gap of 900 blocks, which the old procedure kept. A confirmation by the tip's own set now anchors the blocks below a gap, since the tip rests on nothing better.
- A start cuts the history rows that are not durable. Copying the volume's tail on every start would cost up to a snapshot interval of receipts. Only headers, confirmations and payload offsets matter, and only if the log is damaged, so a start then saves those in `log/*.cut-rows`.

## Retiring the predecessor

The first guess was that a record per key suffices, because the successor's quorum has then retired. With three of five sites kept, that quorum is 40% of the old stake.
The predecessor then regains a quorum with 6.7% faulty stake, and two successors with 40% each can both finalize without any fault. So the start needs its own threshold, above half.

| Option | Verdict |
| --- | --- |
| Raise the threshold of the first start's handshake (R2) | No operator step, but an overlay validator hears only its neighbors, and members of a scheduled set do not run on the successor |
| Signed statements as files, checked by `--initialize` | Chosen. Consensus is unchanged. A chain cannot start without a quorum of initialized directories, so later starts and joining validators need no statement |

A key that names one successor forever deadlocks after a split of 40% and 40%. Attempt numbers, as in Paxos, would need a second round to learn whether the earlier attempt started.
Instead a later attempt lists the earlier ones and must retire them like a predecessor, which reuses the same proof.

Equal sources give an equal chain id, so a repeated recovery could initialize a chain twice and sign twice. The old manual asked for a new `--name`. The record now refuses the second `--initialize`.

The old restore started with the latest scheduled set, whose new members may never have run. The default is now the set of the last block.

## Measurements

Two sources of 138 MB each, with 4,949 blocks and 40 s of payments at 8,000 tx/s, on 4 cores of a loaded host with a development build, three runs each:
`mesa recover successor` took 2.8 to 3.0 s and at most 277 MiB, and with `--skip-history` 2.0 to 2.6 s. Both gave the same chain id. No history of production size was measured.

One source with 1 ms slots and 20,000 accounts, on the same host, one run each. The time is CPU time:

| Blocks | Source | Time | Peak memory |
| --- | --- | --- | --- |
| 68,464 | 230 MB | 17 s | 425 MB |
| 235,163 | 700 MB | 61 s, or 11 s with `--skip-history` | 565 MB |
| 343,892 | 1.5 GB | 100 s | 842 MB |

In the last, the scan stayed near 430 MB once the index's cache was full, and the replay and the archive added the rest.

The code was expected to shrink by over 2,500 lines, and did not. From ff3b092f to 5806ce1f, `git diff --numstat --no-renames` on the Rust files that serve only these subjects gives:

| Code | Added | Deleted |
| --- | --- | --- |
| Recovery, on nodes and offline | 3,234 | 3,445 |
| Block times | 534 | 839 |
| Clients that follow a successor | 763 | 0 |

The new command reads damaged logs, histories and snapshots, drops validators and retires keys, which the old ones could not. The median of block times remains for older blocks.

## Participants of a lost site

`retire` copied `participant_keys`, so the keys of a lost site's gateways could still read everything. No configuration says which site has a key. A warning would leave the unsafe default, and always omitting the keys would stop every gateway after a mere loss of disks. So they are omitted only if the successor omits a validator, and `--participant-keys` names the survivors.

## What a second reader found

- `retire` compared only slots and confirmations with its own disk. So it missed an acked block above the tip, and a certified block that an equivocating leader's other block had replaced. It now selects a tip again, with its own disk as a source.
- One `--accept-height` is passed to every operator, so it cannot consent to discarding what only one disk holds. An option that names the disk's highest slot was rejected: a disaster stops all disks at about the same slot. `--discard-height` is separate.
- The proof assumed that the genesis names superseded attempts and their validators correctly, and nothing checked that. Copying their genesis files would need the whole tree of attempts. Only the key that signed for both needs to check, so its record has the hash of each adopted set.
- The data directory's lock does not show that a key has stopped, because the key may run with another configuration. A validator now locks its key file.

## Not done

- Trailing empty blocks that only a history has are given up explicitly, because it keeps neither their confirmation nor the leader's signature.
