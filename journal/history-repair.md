# Finding and repairing damaged history

## The problem

A start scanned only the log above the snapshot, while the history refers to payloads in every older segment. Halving such a segment left a validator `ready` with no missing blocks.
Repair began only on a read and healed 4 to 7 blocks a second: it stopped at the first readable block, an empty block was always readable, and it then slept for 1 s.
The same on four validators in turn lost a finalized transaction on all of them.

Two more faults of the kind showed in the code. A truncated `data` or `rows` set the whole volume aside, intact blocks included. A deleted manifest looked like an interrupted pruning, so the volume was **deleted**.
On each validator in turn, either turns a partial loss into a total one.

## Detection

| Option | Verdict |
| --- | --- |
| Check every row at start | 470 MB per day of history. Rejected. |
| Compare each segment's length with 128 MiB | Misses a cut in the last batch. Rejected. |
| **Compare it with the length in its successor's header**, and check only the rows of suspect segments | Chosen: one sector per segment. |
| Scrub with the ordinary block read | Hashes each payload, and the page cache can hide damage. Rejected. |
| **Scrub by checksums with direct I/O** | Chosen. |

A block counts as damaged if its logged proposal is, even with an empty payload, so damage forms long ranges. Known damage is written to `history/scrub`: a start pads a truncated file, so the next start would not notice it.

Pruning now renames a volume before it deletes it, so a missing manifest always means damage. It is reconstructed from the rows.

**Detection and fast repair are not enough.** Before readiness depended on the history, the test that halves a segment on each validator in turn passed once and failed once. A validator was `ready` 0.3 to 0.8 s
after its start and was repaired after 1.2 s, so the next one could be damaged first. With the state `repairing`, the operator's wait covers the repair. A changed byte is still unknown until the scrub reaches it.

## Repair

Batches come from the four fastest peers at once and are stored in order, with one round of syncs per batch instead of per block. An overdue batch is also requested from another peer.
Peers are ranked by time per block, not per request, because a faulty one could answer quickly with a single block. The messages are those of release 0.1.0.

## Slow and lying snapshot servers

Offers were tried by height and length, so a longer offer came first and could be served at 8 MB/s for minutes. Ranking by the number of peers is not enough: 13 faulty validators outnumber any group of four,
and by joining two offers each they can spoil every combined download. Whole offers therefore alternate with single random peers, of which two in three are correct, and a download ends as soon as it is 3 s behind 32 MB/s.
The rule was tested with scripted peers, not on 40 machines. A peer that serves a wrong file quickly still costs one download and one verification.

## Measurements

Dev profile at opt-level 2, on a shared virtual machine of 32 cores with one ext4 disk. The load average is given, because it dominates the wall time.

Scrub without its rate limit (`measure`, an example of `mesa-storage`), three runs each, load 120 to 270:

| History | Wall time | Rate | CPU |
| --- | --- | --- | --- |
| 300 MB, 500 blocks | 0.34 to 0.56 s | 540 to 880 MB/s; 900 to 1,500 blocks/s | 0.2 to 0.3 s per GB |
| 89 MB, 300 blocks | 0.09 to 0.14 s | 620 to 950 MB/s; 2,100 to 3,200 blocks/s | 0.2 to 0.3 s per GB |

At the default 32 MiB/s that is about 1% of a core. Above about 100,000 tx/s the history grows faster than it is scrubbed, so each pass takes longer than the last.

Repair of 451,139 transactions (129 MB) on one of four local validators with `core_count=2`, from the first request to the log line `history backfilled`:

| Damage | Load | Blocks | Time | MB/s | Blocks/s |
| --- | --- | --- | --- | --- | --- |
| `data` emptied | 85 to 96 | 1,836 to 3,052 | 2.1 to 2.5 s | 52 to 62 | 730 to 1,470 |
| `data` emptied | 213 | 2,895 | 6.1 s | 21 | 470 |
| `history` deleted | 88 | 2,203 and 2,808 | 1.9 and 1.6 s | 69 and 83 | 1,180 and 1,800 |
| `history` deleted | 233 | 2,278 | 3.7 s | 35 | 610 |

This is not yet the disk's speed. One thread verifies and stores, with 0.54 to 0.68 s of CPU per run, so its ceiling is about 200 MB/s. At load 85 to 96 it waited 0.3 to 0.8 s for a core, and the rest was syncs and peers.
With 40 validators, each block's own confirmation adds 27 signature checks. Not tried: verifying on several threads, and one round of syncs for all batches that are ready.
