# The first measurement after segments and overload control

Commit `bab4e89e` is slightly slower than release `d772463a` on both `reference` loads, and it does not sustain `many-markets` at `--rate 125000` here. No latency or throughput gain was measured. **This is one machine, not full size.**

## Method

One otherwise idle virtual machine (32 AMD EPYC cores without AVX-512 IFMA, 128 GiB, ext4) ran 4 validators and the generator over loopback. Both commits were built with `cargo build --release --locked`, and ran alternately, three times each, without warmup. The generator and the history check were always those of `bab4e89e`.

```sh
run_load() { candidate/target/release/mesa bench --local 4 --validator-program "$VALIDATOR_PROGRAM" --output json "$@"; }
run_load --rate 50000 --wallets 3000000 --accounts 20000000 --seconds 25   # A
run_load --workload many-markets --rate 125000 --seconds 8                 # B, a mean of 150,000 tx/s
run_load --rate 200000 --seconds 8                                         # C
```

**B has no baseline:** the release's `mesa genesis` rejects `--markets`, so all three attempts failed before the load. Thus C followed B only for `bab4e89e`. In A, a snapshot is due after 1M of the 1.25M transactions, but the logs were not checked for it.

## Results

CPU time is per transaction and validator. Memory is the largest validator's peak. No completed run had a timeout or a violation.

| Load | Commit | Run | Confirmed/s | p50, ms | p99, ms | Worst second's p99, ms | CPU, µs | Refused | Memory, MiB |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| A | `d772463a` | 1 | 50,000 | 17.4 | 25.8 | 40.7 | 51.05 | 0 | 4,234 |
| A | `d772463a` | 2 | 49,998 | 17.9 | 26.3 | 28.9 | 52.55 | 0 | 4,230 |
| A | `d772463a` | 3 | 49,997 | 17.2 | 25.3 | 27.8 | 49.62 | 0 | 4,234 |
| A | `bab4e89e` | 1 | 49,994 | 18.4 | 26.9 | 30.0 | 55.44 | 0 | 4,189 |
| A | `bab4e89e` | 2 | 49,998 | 18.6 | 27.4 | 29.8 | 55.45 | 0 | 4,201 |
| A | `bab4e89e` | 3 | 50,002 | 17.9 | 26.3 | 30.5 | 52.57 | 0 | 4,217 |
| B | `d772463a` | 1 to 3 | did not start | | | | | | |
| B | `bab4e89e` | 1 | 137,370 | 91.0 | miss | miss | 42.25 | 89,078 | 2,707 |
| B | `bab4e89e` | 2 | 123,730 | 153.2 | miss | miss | 46.23 | 202,192 | 2,597 |
| B | `bab4e89e` | 3 | 131,218 | 108.6 | miss | miss | 43.05 | 98,647 | 2,787 |
| C | `d772463a` | 1 | 199,177 | 30.3 | 49.8 | 60.9 | 27.19 | 0 | 1,676 |
| C | `d772463a` | 2 | 199,235 | 30.2 | 46.1 | 53.5 | 27.19 | 0 | 1,656 |
| C | `d772463a` | 3 | 199,252 | 29.3 | 45.2 | 60.7 | 26.33 | 0 | 1,644 |
| C | `bab4e89e` | 1 | 199,138 | 32.0 | 51.7 | 64.0 | 27.71 | 0 | 1,956 |
| C | `bab4e89e` | 2 | 198,856 | 44.7 | 87.9 | 97.8 | 28.40 | 0 | 2,015 |
| C | `bab4e89e` | 3 | 199,204 | 32.0 | 55.5 | 71.2 | 27.62 | 0 | 1,996 |

A "miss" is a percentile that falls on a refused transaction, which counts as the 10 s timeout. **The p99 of `unaffected` was also a miss in every run of B.** All refusals were `overloaded`. In run 2 of `bab4e89e`, the host stole 0.5 to 0.7 cores during B and C, against at most 0.12 otherwise. The generator's p99 scheduling lag was 2.8 to 7.1 ms, and is part of every latency above.

## Where the time goes

Each cell is the mean of all traced transactions / of the slowest 1%, in ms, from the run with the median mean latency. Traces omit refused transactions, the client's hops and the wait before admission.

| Stage | A, `d772463a` | A, `bab4e89e` | B, `bab4e89e` | C, `d772463a` | C, `bab4e89e` |
| --- | --- | --- | --- | --- | --- |
| Run | 1 | 1 | 3 | 2 | 3 |
| Admission | 0.45 / 0.67 | 0.47 / 0.60 | 2.68 / 4.87 | 1.81 / 3.04 | 2.41 / 4.47 |
| Lane | 1.56 / 2.04 | 1.57 / 2.31 | 38.29 / 369.77 | 1.35 / 1.34 | 1.23 / 1.64 |
| Ordering | 5.94 / 10.44 | 6.36 / 11.28 | 39.57 / 69.23 | 7.15 / 11.45 | 8.31 / 16.31 |
| Certification | 1.84 / 1.97 | 1.94 / 1.80 | 2.78 / 2.49 | 2.53 / 2.81 | 2.51 / 3.24 |
| Voting | 5.77 / 9.31 | 6.01 / 7.83 | 48.84 / 44.81 | 13.57 / 22.14 | 13.94 / 28.66 |
| Execution | 0.19 / 1.11 | 0.21 / 1.12 | 0.93 / 0.00 | 0.34 / 1.85 | 0.36 / 0.63 |
| Publication | 0.32 / 0.39 | 0.35 / 0.43 | 0.99 / 0.92 | 0.79 / 1.18 | 0.79 / 1.44 |
| **Total** | 16.07 / 25.93 | 16.91 / 25.37 | 134.08 / 492.09 | 27.54 / 43.81 | 29.55 / 56.39 |
| Main cause of the slowest 1% | `late_block` 68% | `late_block` 81% | `lane_wait` 100% | `slow_execution` 46% | `slow_execution` 56% |
| A block's `until_executed`, ms | 6.50 | 6.78 | 43.33 | 13.45 | 13.77 |
| A block's `log_write`, ms | 0.75 | 0.81 | 0.91 | 0.98 | 0.96 |
| `executor` thread, % of a core | 39 | 39 | 88 | 30 | 29 |
| `worker` threads, % of a core | 58 | 63 | 83 | 171 | 173 |
| `rpc-submit` threads, % of a core | 34 | 40 | 60 | 73 | 76 |
| `mempool` thread, % of a core | at most 14 | 15 | 26 | 20 | 32 |
| CPU / I/O pressure, % of the time | 25 / 1 | 28 / 1 | 47 / 1 | 32 / 2 | 32 / 2 |

The voting stage tracks `until_executed`, so it is mostly the wait for the block's execution. With 10 ms slots, about 5 ms of ordering is the mean wait for the next block. The validators used about 11 of the 32 cores in A, and 22 in B and C. No hardware limit was derived, and completion times by validator were not recorded.

## What follows

Percentages compare the medians of three runs. The comparison covers all changes together, so it attributes no regression to one of them.

1. **Regression in A:** CPU time +9%, p50 +6% and p99 +5%. The ranges of the two commits only touch, so the size is uncertain, but `bab4e89e` was worse in each consecutive pair of runs.
2. **Regression in C:** p50 +6%, p99 +20%, CPU time +2% and peak memory +21%, each with disjoint ranges. Ordering adds 1.2 ms and admission 0.6 ms, and the `mempool` thread rose from 20% to 32% of a core. Profile that thread first. Block execution adds only 0.3 ms.
3. **B is overloaded:** 7% to 17% of the transactions were refused, **including more than 1% of the unaffected payments**. The `executor` thread ran 85% to 89% of the time, which makes it the probable bottleneck, and the tail waits in the lane. Whether that is a regression is unknown.
4. **Segments show no gain at this size.** The worst second's p99 in A was 30 ms, against 28 to 41 ms. A larger state and a longer run must decide that.
5. **Not measured:** overload control against the release, and the separate effect of the auditor's market pipeline. B needs a baseline commit that accepts `--markets`.
