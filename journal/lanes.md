# Lanes

## Problem

On `772eec4`, origins forwarded transactions to the leader, which sent each block as shards. Under a backlog the capacity fell to about 330,000 tx/s: re-forwarding delayed the next leader's parent block,
each relay uploaded 2.4 times every block, and the leader change was serial. A probe of that message pattern missed 150 ms at 500,000 tx/s even with free execution, and a probe of origin lanes did not.

All figures are from 40 machines of 8 vCPUs with 20M accounts. Each is **one run of 5 to 12 s**, as p50 / p99 in ms. The machines changed between tables, and sets differed by more than most changes did.
[top-rate.md](top-rate.md) has the work on CPU time that followed.

## First, the four fixes of the old path

300,000 tx/s for 12 s on a new network, one run each:

| Build | p50 / p99 | Skipped slots |
| --- | --- | --- |
| `772eec4` | 207 / 6,132 | 15 |
| A alone: defer the backlog until the window's last block | 191 / 6,402 | 10 |
| B alone: 26 of 39 shards for large proposals | 478 / 9,675 | 36 |
| C alone: backpressure counts only blocks without a quorum | 257 / 7,614 | 17 |
| D alone: a prefaulted heap of 2.6 GB | 86 / 238 | 2 |
| All four | 82 / 250 | 4 |

D alone did as well as all four. A run either collapses or does not, so one run cannot show that A to C gain nothing; it does suggest that page faults started the collapse.
A to C are commit `86008c0`, and [heap-prefault.md](heap-prefault.md) replaced D. Lanes kept B and C, and deleted A with the forwarding quotas.

## Options

| Question | Rejected | Chosen |
| --- | --- | --- |
| What a proposal names | A position in a signed hash chain per lane. It needs epochs for restarts, gap repair for lost frames, and evidence for forks | Batch hashes and byte ranges, about 2 kB. Equivocation is then only withholding |
| What remains of a lane | The parent's positions. A fetched block has none, and forks need a rollback | Nonces at the chain tip, in a dense table. The same pool then serves the overlay |
| When a leader may name a batch | Once a quorum reports it: a batch interval and a hop more for everyone, and frames from idle validators | At once, and by query only after the lane has caused requests |
| Whether it waits for its own signature check | Yes: the slowest machines would then pack empty blocks | No. The first forgery ends one block |
| Retries | Timers per batch | One per wallet, after 32 slots without progress |
| Unpaid entries | Fee balances in the leader's table, which needs a scan of 20M accounts at each start | 16 unconfirmed entries per paid fee |

These were decided by reasoning. The following were built and measured.

| Option | Result |
| --- | --- |
| Lanes against the four fixes, at 250,000 tx/s | 48 / 101 against 75 / 156 |
| Lanes against forwarding at 50,000 tx/s, 10 ms slots | 35 / 71 against 34 / 64; on other machines both had 35, and 51 to 58 in a typical second. Forwarding used 0.4 cores less. Lanes stay on at this load, and only nearly idle ones are forwarded |
| 16 ms against 10 ms slots at 50,000 tx/s | Equal confirmation latency; finality p99 600 against 429; 2.8 against 3.5 cores. 10 ms is the shortest slot in which a hold can last 30 days |
| One batch per block, sent when the proposal arrives | 36 / 57 against 34 / 53 on other machines. Dropped |
| Batches every 5 ms instead of 8, at 50,000 tx/s | A typical second's p99 fell from 63-67 to 56-60 |
| Batches every 16 ms instead of 8 | 400,000 tx/s: 97 / 225 against 109 / 284. 350,000: 80 / 170 against 73 / 142. The interval now follows the load, on this weak evidence |
| Verification on arrival at 400,000 tx/s | About 10 ms sooner executed, for 0.33 cores more. It is [off while the checks are divided](verification-on-arrival.md) |
| Twice the block cost limit | No gain: blocks grew to 20,000 entries and took longer at every stage |
| CUBIC instead of BBR | A proposal took 6 ms with both |

## What went wrong

- **The first version carried only 400,000 tx/s.** Its thread compared every pooled entry with the nonce table for each block, without overlapping the cache misses, and took 0.4 cores. It now tests a batch's first and last entry.
- **Slow validators fetched half of all blocks a second time**, because a certificate arrived a slot before their batches. The wait now follows the block's size.
- **Relays stalled the busiest wallet.** With silent relays, each leader lacked some batch, and so all later nonces. The next leaders now get their own copy. Replacing relays after only two slots then made one origin upload 182 MB/s instead of about 75.
- **The send limit throttled the busiest wallet.** At 250,000 tx/s it had a p50 of 306 against 63 overall, because its origin saw blocks late, and after a pause it never drained. A lane now also gets its share of spare block capacity.
- **One forged entry collapsed 350,000 tx/s** (382 / 6,087), because leaders then verified whole blocks, and packing took 22 ms instead of 1.5. They now verify only small blocks, and every validator bans the lane that holds the entry.
- **Evicting a lane's oldest batch** broke nonce order at a leader that had missed earlier batches and so underestimated the lane's rate. Memory is now bounded by the chain's rate, and the packer's time separately.

[faulty-origins.md](faulty-origins.md) has what a second reading found.

## Faults on real machines

One faulty origin at 350,000 tx/s, shortly before commit `52f5ee5`, gave the other validators' clients a p99 of 116 (`withhold-lane`), 125 (`equivocate-lane`), 122 (`flood-lane`) and 150 (killed), against 108 without a fault.

## Floods

A flood from one wallet raised everyone's p99 from 51 to 133. The counters showed why: peers requested 279 batches in 8 s instead of none, and ten windows timed out. A burst of 2,048 transfers is nine batches, each with its own relays.
The leader had its direct copy at once and named them all, so every block waited for the slowest relay in the network. One flood of 50 s compared these [switches](top-rate.md#fewer-frames-and-longer-slots), as the p99 of four seconds each:

| Variant | Others' p99 | Requested batches |
| --- | --- | --- |
| None, twice | 59-266 | 193-272 |
| **A relayed batch waits until a quorum holds it** | 75-105 | 5 |
| Relays change per window instead of per batch | 131-198 | 526 |
| That, and a relayed batch waits 10 ms | 115-251 | 437 |
| That, and a block takes at most 96 KiB from a lane | 81-156 | 155 |
| That, and **the origin sends at most 64 KiB per interval** | 73-154 | 58 |

Waiting for a quorum costs the busiest wallets 30 ms at 500,000 tx/s, so only a burst waits. **Wrong guess:** that fewer distinct relays would help. They probably exceeded their budgets for unpaid work.

The first version then stalled the flooding origin's other clients for 200 to 300 ms. After eight slots, a leader's query made the origin send every waiting batch to all 39 peers, which delayed the next batches as long.
It now sends one per query, and a burst waits for at most a window.

Batches every 8 ms instead of 4 save 0.4 cores at 50,000 tx/s at the same latency, now that ACKs and votes share their writes.

## Overload

Refusals seemed to take 1.9 s at the median. The load generator had also counted a transaction that it resubmitted after a failover, from its original time. First submissions were refused after 78 ms.
