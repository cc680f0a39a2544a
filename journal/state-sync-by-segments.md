# State sync fetches one verified segment at a time

A state sync downloaded the whole canonical file, 28.8 GB at 200M wallets, beside the node's own two, and hashed it at the end. One wrong
byte wasted all of it and named no peer. A node could not start without `genesis.snapshot`, which is as large.

## Decisions

| Question | Choice | Rejected |
| --- | --- | --- |
| What does a source send? | Its segment's file and the changes since, as stored, or only the changes. The receiver applies them and hashes the result to the manifest's root | Encoding the segment at the target height costs the source a pass over 84 MB per segment. Batches whose hash 1/3 of the stake reports need common batch boundaries, which staggered groups lack |
| A source rotates during the download | The client selects a later manifest, and first advances the segments that it has, because the source keeps its log until its rotation ends | Pinning the source's files needs space for a second state there |
| Where do segments go? | `snapshots/download/`, named by the height that verified them. The next start moves a complete download up | Writing among the store's files races with its rotation |
| No space for two states | The node restarts without a store, and replaces its segments in place. A node without a genesis needs that mode anyway | Replacing them under a running store |
| How does a client recognize a new source? | It asks for a snapshot at height 2^64 - 1, which 0.5.0 refuses | A new tag makes 0.5.0 close a gateway's feed |
| Which sources? | The peers that offer one height, which are a snapshot group | Taking each segment at its source's own height would use all peers, and write most segments twice. Below eight validators a group is one peer, at 128 MB/s |

The download of a whole file stays, only for sources of 0.5.0. Both directions were run between real processes of the two releases.

## What the fault tests found

- With one silent source, a node that still had its state waited through ten attempts with doubling timeouts. It now gives up after the first failure beyond 10 s.
- A crash between a segment's install and its predecessor's removal left no space for the next install, which was the only step that removed anything.
- After a crash, the staged segments counted against the space that the replacement needed.

## Measurements

One machine of 32 cores, a development build, load averages of 120 to 340, one run each. None is at 200M wallets.

| 20M wallets and 40M accounts, 0.94 GB of segments | |
| --- | --- |
| `mesa genesis` on 8 threads | 45 s, 148 s of CPU time, 153 MB of memory |
| The share of key derivation in a profile of 8M wallets | About 90%. The rest extrapolates to under 20 s for 200M wallets on 8 cores |
| An empty gateway, from one validator that is offered 20,000 tx/s: the download | 9.3 s, or about 100 MB/s, which extrapolates to 150 s for 15 GB |
| Its load | 12 s |
| Its catch-up | 29 s |

So the download fits into 5 minutes. Whether the load and the catch-up of 200M wallets do too needs a quiet machine.

## Pruning

A node that prunes in favor of a history store first verifies one snapshot there itself, as it does each block, and records that. Trusting
a writer's mark would rely on the one process whose bug the check is for. Verifying every later snapshot would stop pruning for minutes
each day, so a node afterwards only compares the root object, and does not notice a page that is lost later.
