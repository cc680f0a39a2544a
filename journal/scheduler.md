# Scheduling a block's transactions

**Problem.** Transactions declare what they touch, so they can run in parallel. But a transfer takes a few hundred
nanoseconds, and a wake-up 50 us. Does any scheduler beat a serial loop?

**Result.** Not on any built-in workload. The executor has per-resource FIFO queues, and `auto` runs those workloads
serially. The cores go to signatures, which are over half of the CPU and independent.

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
- I expected pure order traffic, at about 1.5 us per transaction, to scale, and `auto` does select the scheduler for it.
  It does not scale. On the idle VM, serial took 1,379-1,477 ns and `auto` 1,526-1,708; with markets that share no wallet,
  1,017-1,203 against 1,202-1,243. **On such blocks `auto` is up to 18% slower than serial in this step.** The step runs beside the auditor's.
- The cause on disjoint markets is the hand-off rule. A chunk is sized by its ready tasks alone, so twelve long chains,
  each with one ready task, stay on one worker. `experiments/schedulers/path-weights.patch` sizes the first chunks by the
  work behind them. On 4 cores of a Zen 5 VM (load average 10; `benchmark --markets-only --disjoint-markets executor --threads 4`):

  | Build | Serial, three runs | Scheduler, the same runs |
  | --- | --- | --- |
  | As committed | 2,880, 1,624, 1,981 | 2,040, 1,738, 2,468 |
  | With the patch | 3,775, 2,014, 1,539 | 1,755, 965, 739 |

  That is the one case where the scheduler wins, by 2.1 times. Where makers link the markets the patch changed nothing
  measurable. It is not applied, because it was found after the release binary was built and has had only this benchmark's check.

## Threads

`cargo run --release -p mesa-differential --example benchmark -- --blocks 24 --block-size 8000 --repeats 1 executor`,
reference workload, 20M accounts, Zen 5 VM at load average 8. One run, median elapsed ns per transaction; repeats differ by up to 2x.

| Threads | Decode, without signatures | Decode with signatures (best of three) | Serial run | Scheduler's run | Hashing |
| --- | --- | --- | --- | --- | --- |
| 1 | 505 | 2,253 | 453 | 646 | 959 |
| 2 | 338 | 1,313 | 539 | 625 | 473 |
| 4 | 272 | 892 | 390 | 651 | 307 |
| 8 | 300 | 693 | 591 | 756 | 246 |
| 16 | 307 | 536 | 550 | 787 | 238 |

Hashing gains little past four threads, and the scheduler nothing, so the guard gives execution at most four. The run
step is far above the 20 to 50 ns of a bare transfer loop: it includes copying prior values (the cache misses), encoding
receipts, and the 8% of market operations, at about 1.5 us each.
