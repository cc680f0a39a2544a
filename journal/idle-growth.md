# The disk growth of an idle validator

**Status: measured and designed, not built.** An idle validator still grows by 21 to 32 GB a day. The target is 2 GB, which at 62.5 blocks a second is 370 bytes per block.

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
| Today | 5,886 / 3,943 | 31.8 / 21.3 |
| A. Compress each state with the previous one as the dictionary (states fall to 338 / 208) | 2,319 / 1,735 | 12.5 / 9.4 |
| B. Compress closed segments (zlib 6: 706 / 453) | 1,381 / 974 | 7.5 / 5.3 |
| B, and compress the history's `data` too (283 / 169) | 1,098 / 731 | 5.9 / 3.9 |
| C. Copy small blocks with their signature into the history, and delete their segments | 741 / 587 | 4.0 / 3.2 |
| C and D. Keep one confirmation per 32 empty blocks | about 456 | 2.5 |
| C, D and E. Omit what an empty block's parent implies: `parent_id`, both copies of other ids, and the two hashes of empty lists | about 296 | 1.6 |

The first guess was that superseded states and padding were the whole problem. They are 72% of it, and removing all of them still leaves 8.8 GB a day. No change inside the log reaches the target.

A was rejected although it is the smallest change. It gains a factor of 2.5, makes the signer's state depend on a chain of earlier records, and changes the format on the voting path. C makes it pointless.
B breaks the rows' offsets into the log, and signatures and hashes do not compress.

## The design: C, D and E

1. History version 2 stores the leader and its signature, and the payload of any block under 4 KiB. `Row::is_payload_in_log` already allows a payload in `data`.
2. A segment below the older snapshot is deleted once no durable row points into it. A segment with one large block stays whole, so a second step copies the payloads out of segments that are under half live.
3. The block server builds a proposal from the history if the log lacks it. It attaches the nearest stored confirmation at or above the block, because a replaying peer needs proof only of the range's end.
4. A run of empty blocks keeps a confirmation every 32 blocks and at its end. `result_hash` covers the parent's, so every block stays provable. Blocks with transactions keep their own.
5. Version 1 volumes and their segments stay as they are, and the released fixtures keep testing that.

Step 3 is the risk: catch-up, the scrub and the repair of damaged history all assume today that a missing segment is damage, and a version 1 build replays only proposals that carry their proofs.
It needs the simulator's disk model and the damage tests extended first. A format change on the recovery path without those tests was judged worse than a disk that fills with a week's warning.

Slower blocks when idle would divide every figure by the same factor, but change rule P1 and the meaning of expiry slots.
