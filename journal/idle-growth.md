# The disk growth of an idle validator

**Status: the target of 2 GB a day, or 231 bytes per block at 10 ms slots, is met:** 1.66 GB with 4 validators and 1.93 GB with 40, from measured bytes per block. [The last step](#thinning-and-derivation) has those figures.
The sections up to [What was built](#what-was-built) are the first study, at 16 ms slots.

## What an empty block costs

`mesa cluster --validators 4 --tuning core_count=1`, idle for about a minute on loopback, on a machine with a load average near 100 on 32 cores. A script walked the batches and records of validator 0's segments.
Validator 1 agreed within 2%. The load merges batches, so a quiet machine writes up to two safety states per block with either scheme. Larger networks were not measured.

| Bytes per block | Ed25519, 4,666 blocks | BLS, 2,574 blocks |
| --- | --- | --- |
| Log: safety states | 3,560 (1.96 states) | 2,459 (1.40 states) |
| Log: batch frames and padding to 512 bytes | 693 | 304 |
| Log: proposal | 237 | 237 |
| Log: its attached proofs | 366 | 156 |
| Log: confirmation | 355 | 252 |
| History: row | 109 | 109 |
| History: header, result and confirmation | 566 | 412 |
| Total | 5,886 | 3,943 |
| GB a day | 31.8 | 21.3 |

A state has about 1,800 bytes, of which the tower's 32 entries take 1,292. Only the last state is ever read. A confirmation is stored up to three times: in the log, in the next proposal's proofs, and in the history.

The root cause is that the log has two jobs. It is the write-ahead log of the voting path, and it is also the permanent home of payloads, so that a full block is written only once.
That is right for a full block. For an empty one it keeps 5 KB forever in order to keep a 64-byte signature.

## Options

The first three were computed by transforming the recorded segments offline. The others are sums of the field sizes above.

| Option | Bytes per block, Ed25519 / BLS | GB a day |
| --- | --- | --- |
| No change | 5,886 / 3,943 | 31.8 / 21.3 |
| A. Compress each state with the previous one as the dictionary (states fall to 338 / 208) | 2,319 / 1,735 | 12.5 / 9.4 |
| B. Compress closed segments (zlib 6: 706 / 453) | 1,381 / 974 | 7.5 / 5.3 |
| B, and compress the history's `data` too (283 / 169) | 1,098 / 731 | 5.9 / 3.9 |
| C. Copy small blocks with their signature into the history, and delete their segments | 741 / 587 | 4.0 / 3.2 |
| C and D. Keep one confirmation per 32 empty blocks | about 456 | 2.5 |
| C, D and E. Omit what an empty block's parent implies: `parent_id`, both copies of other ids, and the two hashes of empty lists | about 296 | 1.6 |

The first guess was that superseded states and padding were the whole problem. They are 72% of it, and removing all of them still leaves 8.8 GB a day. No change inside the log reaches the target.

A was rejected although it is the smallest change. It gains a factor of 2.5, makes the signer's state depend on a chain of earlier records, and changes the format on the voting path. C makes it pointless.
B breaks the rows' offsets into the log, and signatures and hashes do not compress.

## The first design, not built: C, D and E

1. History version 2 stores the leader and its signature, and the payload of any block under 4 KiB. `Row::is_payload_in_log` already allows a payload in `data`.
2. A segment below the older snapshot is deleted once no durable row points into it. A segment with one large block stays whole, so a second step copies the payloads out of segments that are under half live.
3. The block server builds a proposal from the history if the log lacks it. It attaches the nearest stored confirmation at or above the block, because a replaying peer needs proof only of the range's end.
4. A run of empty blocks keeps a confirmation every 32 blocks and at its end. `result_hash` covers the parent's, so every block stays provable. Blocks with transactions keep their own.
5. Version 1 volumes and their segments stay as they are, and the released fixtures keep testing that.

Step 3 is the risk: catch-up, the scrub and the repair of damaged history all assume today that a missing segment is damage, and a version 1 build replays only proposals that carry their proofs.
It needs the simulator's disk model and the damage tests extended first. A format change on the recovery path without those tests was judged worse than a disk that fills with a week's warning.

Slower blocks when idle would divide every figure by the same factor, but change rule P1 and the meaning of expiry slots.

## What was built

The first study was wrong twice. B need not break the rows' offsets, if the compacted file stores each record with its old offset. And although a signature or hash does not compress,
its repetitions do: a block id is logged seven times, and a confirmation twice.

- **F. Compaction.** A segment below the older snapshot is rewritten without safety states and padding, in Zstandard groups of 256 KiB. Every proposal and confirmation survives byte for byte, so the risks of step 3 do not arise:
  rows, wire formats and the voting path are unchanged, a start from genesis still replays the log, and old directories shrink too.
- **D, in the history only.** An empty block keeps its confirmation once per 16 heights. The field was already optional.

`mesa cluster --chain scheme=S --chain slot_duration_ms=10 --tuning core_count=1`, 4 validators on loopback, with a load average of 40 to 110 on 32 cores. Each log figure is one whole segment (25,000 to 36,000 blocks),
and each `data` figure covers over 25,000 blocks. It is one run per scheme. The compacted segments ranged from 429 to 455 bytes per block with Ed25519 and from 304 to 315 with BLS.

| Bytes per block, Ed25519 / BLS | Log | Row | `data` | Total | GB a day |
| --- | --- | --- | --- | --- | --- |
| 772eec4 | 5,331 / 4,019 | 109 | 667 / 565 | 6,107 / 4,693 | 52.8 / 40.5 |
| D alone (summed) | 5,331 / 4,019 | 109 | 355 / 349 | 5,795 / 4,477 | 50.1 / 38.7 |
| F alone (summed) | 429 / 304 | 109 | 667 / 565 | 1,205 / 978 | 10.4 / 8.4 |
| F and D | 429 / 304 | 109 | 355 / 349 | 893 / 762 | 7.7 / 6.6 |

The figures for 40 validators are computed. With BLS a certificate grows by 4 bytes of signer set: 6.6 GB a day, or 7.5 if the logged confirmation is never the same aggregate as the one in the next proposal.
With Ed25519, the default up to 64 validators, it grows by 24 signatures, 1,536 bytes: at least 22 GB.

At 500,000 tx/s a segment has over 32 KiB per height, which its length and the names show, so it costs one `stat` and is never read. Each maintenance request also lists `log/`. No load run measured that.
Deflate was not tried: a confirmation repeats the hashes of its root from 32 blocks earlier, which is at the edge of a 32 KiB window.

Both clusters were written by 772eec4, and three validators of each were upgraded in turn. Each was killed at a random time, with the temporary file present, and with both files present. Then all four were killed at once.
Afterwards `mesa audit` of both builds passed, the proofs of old payments verified, and the scrub found nothing. A validator without snapshots replayed its compacted log from genesis, and a 772eec4 validator with an empty disk caught up from the others.
A flipped bit lost one group, 277 or 370 blocks, which peers supplied. After a downgrade, 772eec4 fetched the compacted heights from peers.

## Thinning and derivation

No lossless change reaches 231 bytes while every proposal keeps its proofs: the leader's signature, one BLS certificate, the block id and the result hash are 224 bytes. These options were computed for 40 Ed25519 validators:

| Option | Bytes per block | Verdict |
| --- | --- | --- |
| One block per window when idle | A quarter of 2,500 | Misses the target, and changes rule P1 |
| Delete the proposals of old empty blocks, and derive their data | About 135 | A network without snapshots could no longer replay its log from the genesis |
| G. Strip an empty block's proofs, keep one confirmation per 128 heights, and omit its hashes | Log: 82 | Built |
| H. Derive an unchanged block from its row, with data once per 32 heights and a confirmation once per 128 | Row and data: 134 | Built |

G alone leaves about 640 bytes, and H alone about 2,100. The fear that replay needs every proof was wrong: proofs are outside the leader's signature, so consensus already had to accept proposals without them.
H needed no new volume format. A row has the slot, time and block id, and its three lengths are free in a block without data. A read hashes up to 31 results with their 16-level receipt roots, which is why anchors are not 128 apart.

`mesa cluster --tuning core_count=1`, 4 validators on loopback at a load average near 50, one run. The log figure is one segment of 26,507 blocks, and `data` covers about 33,000.

| Bytes per block | Log | Row | `data` | Total | GB a day |
| --- | --- | --- | --- | --- | --- |
| 4 validators, measured | 69.7 | 109 | 13.1 | 192 | 1.66 |
| 40, computed: 24 more signatures per 128 heights, in both files | 81.7 | 109 | 25.1 | 216 | 1.86 |
| 40, measured | 87.6 | 109 | 27.1 | 224 | 1.93 |

The 40 Ed25519 processes ran for a minute at a load average of 160 and made 2,068 blocks. Their one short segment was closed and compacted offline.
In the run of 4, every snapshot was then deleted, with one validator's history and another's whole directory. The three with a log replayed its 41,000 blocks from the genesis in about 5 s, the fourth synced and backfilled, and `mesa audit` of it passed.

The costs: on a quiet chain a finalized receipt proof has up to about 160 results (20 KB) instead of 50, and one damaged row makes up to 32 more blocks unreadable until they are repaired.
The voting path is unchanged. A validator that was downgraded to 772eec4 fetched its 2,100 derived blocks from peers in 1.6 s, and passed that build's audit.
