# Verification on arrival

With lanes, a validator has a transaction 5 to 30 ms before its block. Signature checks were the longest stage between a block and its vote,
so they now start on arrival, and the block looks the verdicts up.

## Decisions

- **No thread and no timer.** A call starts a group when 480 KiB are queued or 10 ms have passed since the last one. What stays queued is claimed by its block.
  The guard recognizes a block's batches by the last 8 bytes of their first and last entries. A wrong match costs time only.
- **The primary's cache stores whole checks** (key, signature, id) in a ring, so a hit needs no further hash. A block keeps each batch's order, so a lookup
  first tries the successor of the last hit, and only then a lossy index. The ring has 2^18 checks: 2^17 would overflow in a stall of 0.4 s at 500,000 tx/s.
  A longer backlog of transactions that no block includes still evicts verdicts, and those signatures are verified twice.
- **The division follows the arrival rate.** By block size, the large block after a stall would be divided at the reference load, and a small block under a high load
  would verify the skipped third on its critical path.
- **Divided checks stay in the block.** CPU time limits those rates, and the block takes less of it ([below](#reducing-the-cpu-time)). A forged batch then ends one block,
  after which leaders verify what they pack.
- A group with an invalid signature is verified again batch by batch, so the other batches are still cached.

## Measurements of the first version

It had groups of 160 KiB or 5 ms, at every rate.
`benchmark --block-size N guard --interval-ms I --validators 40 --batch-size 0,B`, reference mix, 20M accounts, 8 workers, release build, three alternated runs.
The 32-core VM had a load average of about 100, so **elapsed times are several times too long, and the runs at 500,000 tx/s fell behind**. Figures are us of CPU per transaction.
Those on arrival include the submitting thread, with its sleep per batch: 1.2 to 1.6 at 50,000 tx/s, and 0.1 to 0.3 in the other rows.

| Load | With the block | On arrival | Cached | p50 in ms, with the block | On arrival |
| --- | --- | --- | --- | --- | --- |
| 800 per 16 ms, batches of 10 | 13.4, 12.6, 12.4 | 13.0, 14.8, 14.8 | 94 to 97% | 24, 14, 11 | 10, 10, 12 |
| 8,000 per 48 ms, batches of 100, group interval 15 ms | 7.5, 7.4, 7.0 | 8.5, 8.5, 7.4 | 61, 67, 97% | 323, 67, 64 | 210, 122, 36 |
| 8,000 per 16 ms | 6.8, 6.4, 6.2 | 6.4, 6.6, 6.7 | 1 to 8% | backlog | backlog |

Verification on arrival therefore saves no CPU: it costs up to 1 us more, because each executor decodes and hashes a transaction twice. Each change alone, on arrival:

| Change | Without | With | Kept |
| --- | --- | --- | --- |
| Pause while the pipeline is full (8,000 per 6 ms) | 6.7, 7.0, 7.4 | 6.5, 6.5, 6.1 | Yes |
| One worker per 1,024 cached entries (800 per 16 ms) | 13.8, 15.7, 15.0 | 13.0, 14.8, 14.8 | Yes; the gain is near the noise |
| Group interval 10 ms (800 per 16 ms) | 13.0, 14.8, 14.8 | 13.9, 15.0, 14.9 | No |
| Groups of 400 KiB (8,000 per 48 ms) | 8.5, 8.5, 7.4 | 8.2, 8.5, 6.8 | No; near the noise, and a block would wait longer for a running group |

**Wrong guess:** a bounded queue that drops seemed enough under overload. But verification ran seconds ahead of the blocks, and evicted the verdicts that they needed. Hence the pause.

## Profile

At 8,000 per block with 97% cached: the workers and the submitter take 54% of the CPU, `guard-verify` 6%, the auditor's serial thread 11% and its hashing 11%, the primary's
threads 16%, and the comparison 2%. Outside the auditor, only the bucket additions (6.1%), context switches (3.5%) and the square roots (2.4%) exceed 2%, so nothing more was cut.
The longest serial stage is the auditor's: at best 11.4 ms per block, against 7.9 for the primary.

## Reducing the CPU time

The same benchmark with 300,000 wallets, a block 1 to 5 ms after its last batch, and `MIMALLOC_PURGE_DELAY=-1`. Without that, zeroing pages was the largest item in the profile.
Figures are us per transaction in the workers and `guard-verify`: medians of 7 to 13 runs, alternated, at a load average of about 100. Single runs differ by 10%.
Elapsed times were too noisy to show what a change costs in latency.

| Change | Load | Without | With | Kept |
| --- | --- | --- | --- | --- |
| Group interval 10 ms | 500 per 10 ms | 9.56 | 7.72 | Yes |
| Nothing on arrival | The same | 7.72 | 6.95 | No: on 40 machines, verification on arrival saves about 1 ms |
| Groups of 480 KiB | 8,000 per 24 ms | 3.64 | 3.44 | Yes |
| Then a group interval of 10 ms | The same | 3.44 | 3.17 | Yes |
| A block's queued batches as one group | 9,000 per 27 ms, lanes interleaved | 3.44 | 3.51 | No |
| Nothing on arrival | The same | 3.44 | 3.00 | Yes, if the checks are divided |
| Then primary batches of 4,096 entries, not 2,048 | The same | 3.00 | 2.85 | Yes |
| Two threads per verifier, not four | 6,000 per 18 ms | 2.83 | 2.58 | Yes: one per 4,096 entries, for an estimated 2 ms |
| One codegen unit in the primary's crates (concurrent runs) | 9,000 per 36 ms, 3M wallets | 2.74 | 2.64 | No: the unchanged auditor differed as much |

From single profiles with 3M wallets, in ns per transaction:

| Change | Without | With | Kept |
| --- | --- | --- | --- |
| Inlining `ShortList` and body decoding (per decoding) | 84 | 68 | Yes |
| Prefetching in `Entries` (`verify_ahead`) | 90 | 41 to 64 | Yes |
| Prefetching the next buckets (`fill_buckets`) | 424 | 439 | No |
| Prefetching the cache's ring (lookups) | 39 | 26 | No: high rates no longer use the cache |
| Two execution threads or one, not four (medians of 5 runs) | 964 | 916, 847 | No: one thread would take longer than the auditor |

A root cache of 2^20 keys instead of 2^18 would save 0.046 square roots per transaction in a simulation of 3M Zipf wallets, or about 15 ns for 48 MiB.

**Wrong guess:** splitting an entry on arrival without decoding it seemed harmless. But a truncated entry then counts as a forgery, and its origin is banned.
