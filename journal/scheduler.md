# Scheduling a block's transactions

**Problem.** Transactions declare what they touch, so they can run in parallel. But a transfer takes a few hundred
nanoseconds, and a wake-up 50 us. Does any scheduler beat a serial loop?

**Result.** Conflict components with a cheap planner do, on large blocks without a dominant component. They run uniform blocks 1.8 to 2.0 times as fast as the serial loop
at 8,000 entries and 2.0 to 2.2 times at 16,000, for 7 to 12% more CPU. On the reference mix they gain too little, and `auto` runs it serially.
They replaced the per-resource lock queues of commit cac4a66, which the second half of this entry describes.

## Conflict components from the sorted write set

The lock queues lost to their own overhead: a hash table lookup per access, an atomic per edge, and a copy of all entries. But preparation already sorted the
written indexes for the undo. Sorting (record, entry) pairs instead puts every conflict between neighbors, and a union-find over those gives the components.
Planning then adds 20 to 40 ns per transaction, tasks share nothing, and the only synchronization is a counter of the next task. The undo copy runs on the pool
too, and the receipts are merged beside the state's hashing.

A registry write used to split a block. Now its component runs after the others, together with every task that names an index past the end of a table.

**Method.** One process held the old and the new executor, each with 20M accounts, ran every block on each variant in turn, and compared results, receipts and deltas.
4 threads of a shared Zen 5 VM at load average 110, under `chrt -r 1`, without which the threads did not run at once. That policy probably raises the cost of wake-ups.
Cells are the range of three runs' medians, in ns per transaction. That driver is not in the repository; `benchmark --workload uniform executor --threads 4` prints the same stages for one build.

| Workload | Block | Run: old `auto` | Run: serial | Run: components | With hashing: old, serial, components | CPU: old, serial, components | `auto` |
| --- | --- | --- | --- | --- | --- | --- | --- |
| Uniform | 8,000 | 413-435 | 329-345 | 165-188 | 690-712, 568-590, 399-425 | 1,457-1,529, 1,249-1,287, 1,362-1,429 | Parallel |
| Uniform | 16,000 | 377-443 | 295-335 | 144-152 | 601-661, 485-520, 328-340 | 1,235-1,288, 1,032-1,044, 1,102-1,136 | Parallel |
| Uniform, payments only | 8,000 | 196-245 | 157-203 | 90-97 | 418-514, 358-433, 278-312 | 1,052-1,258, 950-1,086, 1,059-1,207 | Parallel |
| Uniform, payments only | 16,000 | 155-161 | 132-135 | 61-68 | 322-348, 274-290, 201-221 | 825-879, 707-742, 786-859 | Parallel |
| Independent markets | 8,000 | 478-506 (lock queues) | 806-859 | 284-318 | 591-618, 925-969, 428-468 | 1,949-2,018, 1,193-1,237, 1,397-1,500 | Parallel |
| Reference | 8,000 | 360-361 | 248-266 | 218-260 | 546-552, 410-437, 378-417 | 1,077-1,095, 924-935, 1,033-1,069 | Serial |
| Reference | 16,000 | 283-320 | 230-255 | 235-253 | 437-470, 358-380, 360-394 | 879-892, 743-765, 847-897 | Serial |
| Hot account | 8,000 | 263-273 | 171-175 | 175-187 | 423-435, 309-311, 305-323 | 858-881, 721-742, 833-855 | Serial |
| Linked markets | 8,000 | 1,380-1,395 | 821-859 | 859-871 | 1,500-1,517, 942-987, 1,018-1,054 | 1,826-1,841, 1,280-1,318, 1,345-1,395 | Serial |
| Growth | 8,000 | 315-325 | 276-289 | 306-316 | 510-527, 442-455, 480-492 | 1,017-1,064, 914-963, 1,087-1,125 | Serial |

The serial loop hashes on four threads too. Its gain over the old build is from [execution-cost.md](execution-cost.md). Decoding and planning, which the table leaves out,
took 432-449 on the reference mix before and 378-384 now.

**When `auto` schedules.** The largest component must have at most two thirds of the estimated work, and the rest at least 0.8 ms, which is about 5,500 transfers. Before the
books became faster, uniform blocks of 1,000 lost 5% of wall time to scheduling, those of 2,000 gained 5% for 20% more CPU, and those of 4,000 gained 21% for 13%.

**Wrong guess.** We expected the parallel undo copy and the independent quarter to take the reference mix's run step down by 30%. The large component then reads
records from other cores' caches, which takes most of that back. A first version scheduled those blocks anyway, and on 40 machines the `executor` threads took 1.75 us per
transaction at 300,000 tx/s, against 1.45 at 250,000 before. The limit of two thirds came from these two observations.

**Not built: commuting credits.** Credits to an account that the block never debits could run in any order, with the balances in their receipts filled in afterwards.
But the reference mix draws the parties of settlements from its payees, so the busiest payees are debited in every block, and we estimate that over half of the block would stay connected.
Commuting debits too needs a proof that the balance covers them all, and another pass over the receipts. That spends CPU, which limits the rate, to shorten a stage that ends before the auditor's.

**Tests.** Tasks have no shared synchronization left for shuttle to explore. The tests instead run the tasks of random blocks on a real state in seeded interleavings,
under both rules versions, and check that a dropped dependency changes the result.

## The first comparison: four schedulers

`experiments/schedulers` at commit cac4a66, with `--wallets 1000000 --accounts 6666666 --blocks 20 --block-size 8000`, on 4 cores of an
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

## Wrong guesses about the lock queues

- The first cost model (80 ns per transfer, 120 ns of overhead) built lock queues for reference blocks: 0.8% of a real
  validator's CPU. It now assumes 150 ns, 300 ns of overhead, and workers half as fast as the serial loop.
- We expected pure order traffic, at about 1.5 us per transaction, to scale, and in 0.1.0 `auto` selected the scheduler for it.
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
- We expected a short critical path to predict a gain. Linked markets have one, and still lose: each book moves between the workers' caches.

## Keeping the lock queues from losing

In cac4a66, `auto` counts the largest conflict component as serial, instead of the critical path. It estimates that from the first 256 entries, so a linked block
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
