# The auditor's memory

200M wallets with two accounts each fit in 64 GiB only if one takes at most 343 bytes, fixed costs included. After the executor and the chain store were packed it took about 440, of which the auditor had 208.

## Changes

| Bytes per wallet with two accounts | Before | After | How |
| --- | --- | --- | --- |
| Wallet | 80 | 40 | No trade key or policy, and a nonce of 32 bits |
| Accounts | 64 | 36 | No `held`; `status` and `asset` share 16 bits |
| Wallet tree | 42.7 | 10.7 | The leaves are recomputed, so a change hashes 4 wallets |
| Account tree | 21.3 | 5.3 | The leaves' parents are recomputed, so a change hashes 16 accounts |
| Total | 208 | 92 | |

A record that needs an omitted field is stored whole in an overflow table, which adds 80 or 32 bytes and a second cache miss. Its compact form holds the index, so there is no hash table to grow.
The write logs, the invariants and the hashes see whole records, so a lossy conversion changes the state hash.

Two options were rejected without being built. An account of 16 bytes would overflow every record above 2^28 wallets. Omitting another level of the wallet tree saves 8 bytes and hashes four times as much.

## Speed

`benchmark_auditor execute` and `benchmark_auditor batches 10000`, release builds, 21M accounts, on 2 cores of a shared 32-core machine at load averages of 35 to 170. The table has the medians of three alternated runs.
The records and the trees were not timed separately.

| | Before | After |
| --- | --- | --- |
| Block of 800, ms | 1.49, 1.59, 1.45 | 1.69, 1.69, 1.79 |
| Block of 8,000, ms | 13.0, 12.3, 10.2 | 16.0, 14.0, 16.7 |
| Its CPU, us per transaction | 2.08, 2.13, 1.79 | 2.33, 2.23, 2.44 |
| Batch payments, millions per second | 1.97, 1.77, 2.06 | 1.52, 1.52, 1.53 |
| Their serial thread, us per payment | 0.11, 0.15, 0.12 | 0.15, 0.17, 0.17 |
| Loading the snapshot, ms | 727, 755, 632 | 969, 871, 677 |

Batch payments exceed their target of 1M a second with one optimization: their payees are prefetched 128 at a time.

## A whole validator

This is the peak resident memory under `mesa bench --local 1 --wallets A/2 --accounts A --rate 10000 --seconds 5 --tuning core_count=8 --tuning snapshot_min_interval_s=3000`, one run each, so without a snapshot.
The first row is a release build and the second a dev build.

| MiB | 4M accounts | 20M | 36M |
| --- | --- | --- | --- |
| Before | 2,023 | 6,707 | Not measured |
| After | 1,785 | 5,598 | 8,086 |

The prefaulted heap stops growing at 20M accounts. From there, a wallet with two accounts adds 326 bytes, which extrapolates to **63.2 GiB** at 400M accounts, against about 85 before.

| Share | Bytes | GiB at 400M accounts |
| --- | --- | --- |
| Auditor | 92 | 17.1 |
| Records of the executor and of the chain store | 160 | 29.8 |
| Reference of the served answers' checks | 20 | 3.7 |
| The remainder, presumably the executor's trees | 54 | 10.1 |
| Fixed, mostly the prefaulted heap | | 2.4 |

**That does not fit a machine of 64 GiB.** The scan of each snapshot adds 16 bytes per wallet, or 3 GiB, and the kernel needs memory too. Each live hold adds to all three copies.
Trees like the auditor's would save about 7 GiB in the executor, if the remainder is what it seems. The scan could keep 8 bytes per wallet by comparing a hash of the `last_account` fields, and the reference's nonces and counts could take 6 bytes instead of 12.
