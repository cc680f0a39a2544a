# Scheduling a block's transactions

**Problem.** Transactions declare what they touch, so they can run in parallel. But a transfer takes a few hundred
nanoseconds, and a wake-up 50 us. Does any scheduler beat a serial loop?

**Result.** Not on any built-in workload, and only on large blocks of orders in independent markets. The executor has per-resource FIFO
queues, and `auto` uses them only for such blocks. The cores go to signatures, which are over half of the CPU and independent.

## Four schedulers

`experiments/schedulers` with `--wallets 1000000 --accounts 6666666 --blocks 20 --block-size 8000`, on 4 cores of an
otherwise idle AMD EPYC VM without AVX-512. Each cell is the range of three alternating runs, in median ns per transaction
of running the block. Planning adds 60 to 330 to every column but the first. All reach the same state hash.

| Workload | Serial | Per-resource queues | Batch locking (batches per block) | Conflict components (largest) |
| --- | --- | --- | --- | --- |
| Uniform | 297-467 | 271-358 | 598-652 (154) | 284-350 (604) |
| Reference | 267-450 | 496-739 | 793-1,287 (863) | 266-759 (5,989) |
| Hot account | 198-219 | 381-680 | 715-1,679 (4,017) | 198-433 (6,891) |
| Deep book | 186-264 | 322-386 | 468-547 (888) | 203-236 (5,297) |
| Makers' orders only | 1,473-2,166 | 1,921-2,623 | 2,887-4,614 (2,220) | 1,940-2,660 (8,000) |

- **Batch locking** ends a batch at the first conflict, and shows the hot-account tail. With one account in half of the
  transactions a batch holds two, and the block takes 3.6 to 8.4 times as long as serially. Results are released per block,
  so every wallet waits. Serial execution gets faster with skew, because hot records stay in the cache.
- **Conflict components** collapse: Zipf wallets and shared makers join three quarters of a reference block into one.
  They are then serial execution plus planning.
- **Per-resource queues** have no barrier and no waiting worker, and tie with serial on uniform traffic. They were kept
  because one hot chain does not stop the others, and because their synchronization is one counter per task, which shuttle can explore.

The two alternatives do not merge their receipts, which favors them.

## Wrong guesses

- The first cost model (80 ns per transfer, 120 ns of overhead) built lock queues for reference blocks: 0.8% of a real
  validator's CPU. It now assumes 150 ns, 300 ns of overhead, and workers half as fast as the serial loop.
- I expected pure order traffic, at about 1.5 us per transaction, to scale, and in 0.1.0 `auto` selected the scheduler for it.
  It does not scale. On the idle VM, serial took 1,379-1,477 ns and `auto` 1,526-1,708; with markets that share no wallet,
  1,017-1,203 against 1,202-1,243. On such blocks `auto` was up to 18% slower than serial in this step.
- The cause on disjoint markets was the hand-off rule. A chunk was sized by its ready tasks alone, so twelve long chains,
  each with one ready task, stayed on one worker. The dispatcher now sizes the first chunks by the
  work behind them. On 4 cores of a Zen 5 VM (load average 10; `benchmark --markets-only --disjoint-markets executor --threads 4`):

  | Build | Serial, three runs | Scheduler, the same runs |
  | --- | --- | --- |
  | 0.1.0 | 2,880, 1,624, 1,981 | 2,040, 1,738, 2,468 |
  | Path weights | 3,775, 2,014, 1,539 | 1,755, 965, 739 |

  That is the one case where the scheduler wins, by 2.1 times. Where makers link the markets, path weights changed nothing measurable.
- I expected a short critical path to predict a gain. Linked markets have one, and still lose: each book moves between the workers' caches.

## Never slower

`auto` now counts the largest conflict component as serial, instead of the critical path. It estimates that from the first 256 entries, so a linked block
builds no lock queues, and checks it on the whole graph. Order-only blocks (`--markets-only`, and `--disjoint-markets`), 4 threads of a Zen 5 VM at load
average 47; median ns per transaction of the run step, three alternating runs:

| Markets | Block | Serial | `auto` | `parallel` |
| --- | --- | --- | --- | --- |
| Linked | 8,000 | 4,783, 2,382, 2,390 | Runs serially: 2,132, 2,529, 2,104 | 2,673, 2,894, 2,718 |
| Independent | 8,000 | 3,689, 1,456, 1,470 | 1,800, 772, 875 | 832, 778, 931 |
| Independent | 1,000 | 1,363, 1,322, 1,612 | 805, 1,053, 1,067 | |
| Independent | 300 | 1,196, 1,238, 1,214 | 1,196, 1,208, 1,297 | |

The first serial run of each block of 8,000 maps its memory. Planning adds 130 to 430 to the scheduled rows, which loses at 300 and leaves little at 1,000.
The model's fixed cost was then raised from 150 us to 1 ms, so both of those sizes run serially. Where the scheduler runs it halves the
step's time and uses about 45% more CPU. The choice is a static estimate, not a guarantee: on a machine without idle cores it cannot gain.

## Threads

`cargo run --release -p mesa-differential --example benchmark -- --blocks 24 --block-size 8000 --repeats 3 executor`,
reference workload, 20M accounts, shared Zen 5 VM at load average 16 to 18. Median elapsed ns per transaction, as the range of three runs.
Signatures are the lowest of nine, because the first runs map memory.

| Threads | Decode, without signatures | Decode with signatures | Serial run | Scheduler's run | Hashing |
| --- | --- | --- | --- | --- | --- |
| 1 | 208-274 | 1,615 | 245-495 | 624-859 | 587-724 |
| 2 | 181-231 | 1,005 | 321-444 | 752-794 | 282-380 |
| 4 | 152-167 | 700 | 307-502 | 613-704 | 213-251 |
| 8 | 125-139 | 412 | 404-488 | 641-734 | 162-192 |
| 16 | 156-166 | 347 | 359-437 | 812-905 | 185-223 |

Hashing gains little past four threads, and the scheduler nothing, so the guard gives execution at most four. The run
step is far above the 20 to 50 ns of a bare transfer loop: it includes copying prior values (the cache misses), encoding
receipts, and the 8% of market operations, at about 1.5 us each.
