# 400M accounts on one validator

200M wallets and 400M accounts [extrapolated](auditor-memory.md) to 63 GiB, and 3 more during a snapshot, against a limit of 64.

That entry attributed 54 bytes per wallet to the executor's trees, which was a wrong guess. The trees took 32, and the mempool's wallet table takes 24.

A table that is loaded with over 2^25 records now recomputes the leaves' parents too, so the trees take 8 bytes, which saves 4.5 GiB. A change then hashes 16 records instead of 4. Smaller tables keep that level and their speed.
We did not time a large table with and without that level. Narrower nonces and counts in the served answers' reference would save 1.3 GiB more, and were not built.

## Measurements

```sh
export MESA_BINARY=$PWD/target/release/mesa PYTHONPATH=crates/objects/cluster-tests
measure="python3 experiments/storage-scale/full_state.py --cores 26"
$measure genesis large
$measure load large --rate 50000 --connections 1
$measure start large
```

That takes 17 minutes and 69 GB of disk. The machine was an idle AMD EPYC VM with 32 cores, 128 GiB and no AVX-512 IFMA, whose disk reads 2.6 GB/s. The load is uniform, over loopback, without the history check. This is one run.

| 200M wallets, 400M accounts, 50,000 tx/s for 600 s | |
| --- | --- |
| Confirmed | All 29,990,636 |
| p50, p99 and maximum, ms | 17.6, 29.3, 69.8. The worst second's p99 is 46 |
| CPU per transaction | 70 µs |
| Memory | 60.0 GiB, and 63.0 during a snapshot's scan |
| Snapshots | A full one of 28.8 GB in 258 s, and then diffs of 366, 127 and 168 MB in 84 to 90 s each |
| Disk | 39.4 GB without pruning, and 28.8 for `genesis.snapshot` |
| From SIGKILL to `ready`, with the page cache evicted and no load | 57.7 s: 20 to load, 17 more until the API listens, and 21 more to replay. The peak is 63.1 GiB |

At this rate the process stays below 64 GiB, but leaves a machine of that size only 0.9 GiB. A longer run keeps two full snapshots and writes a third, so it needs 115 GB with the genesis, before diffs and history.
The kill came about 20 s after a snapshot was published. One just before the next, or during a full one, has more to replay.

| 20M accounts, 8 cores, alternated and overloaded | Peak, GiB | Start, s | Confirmed in time, millions |
| --- | --- | --- | --- |
| Before the change | 5.49, 5.48, 5.48 | 1.7, 1.6, 1.7 | 2.2, 3.1, 2.0 |
| After | 5.48, 5.49, 5.48 | 1.6, 1.5, 1.7 | 2.4, 3.0, 3.2 |

An empty validator with 100M accounts and 8 cores was `ready` after 45 s, in a chain that had been loaded for 90 s (`join`, one run, overloaded too). It caught up by replay, and discarded its download of 7.2 GB after 68 s.
So that run does not show a join by snapshot, which an older chain needs.

## 100,000 tx/s

The run with the full state failed after 427 of its 600 s, because the disk was full. It also missed the targets for memory (64 GiB) and for the restart (60 s).

It used d9898312 and the same kind of machine, with `$measure load large` at its defaults of 100,000 tx/s and four connections. The baseline added `--accounts 20000000 --seconds 180`. Each is one run.
The disk had 86 GB free, so both validators also had `history_retention_blocks = 3000` and `prunes_without_archive = true`.

| | 400M accounts | 20M accounts, for 180 s |
| --- | --- | --- |
| Confirmed | Unknown | All 17,992,054 |
| p50, p99 and maximum, ms | Unknown | 24.4, 43.6, 128. The worst second's p99 is 116 |
| CPU per transaction | Unknown | 66 µs |
| Memory | From 59.1 to 61.4 GiB, sampled every 30 s, with one sample of 64.3 near the end of the first snapshot | At most 6.05 GiB |
| Snapshots | A full one in 275 s. The next filled the disk | Five full ones of 1.44 GB, in 14 to 16 s each |
| From that exit to `ready`, with the page cache evicted and no load | 156 s: 21 to load, 15 more until the API listens, and 120 more to replay about 400 s of load. The peak is 64.8 GiB | Not measured |

- **The short retention was our mistake.** It was meant to save disk, but a full snapshot follows after half of the retention, so it turned the diffs off. The genesis and two full snapshots take 86.4 GB.
  Without a retention, we estimate 80 GB. Repeat the run without one.
- The retention does not explain the memory, because the first snapshot is a full one in any case. It explains only part of the restart: a kill just after that snapshot leaves 275 s of load to replay, which extrapolates to 120 s in total.
- The validator became `overloaded` for lack of disk space at 411 s, but kept writing the snapshot, and exited with ENOSPC 16 s later. The default `min_free_disk_bytes` of 2 GiB does not cover a full snapshot of this state.
- When the validator exits, the script kills `mesa bench` before it prints its report. So the confirmed rate and the latencies of the first 411 s were lost.

## Failures

- **One connection does not carry 100,000 tx/s on the EPYC.** With one address, `mesa bench` submits on one connection, and one thread admits each connection's transactions. At that rate 20 to 86% of them missed, also with 20M accounts.
  We first blamed the 8 cores, but 26 did not suffice either. On a Xeon with AVX-512 IFMA and 4M accounts, the p99 is 57 ms with one connection and 28 with four, which the script now uses. Four suffice on the EPYC too, with 20M accounts.
- `mesa genesis` refused 200M wallets, because their balances overflowed the supply. The rehearsal with a small state could not show that.

## Snapshot bytes with 20M accounts

Under `mesa bench --local 1 --accounts 20000000 --rate 50000 --seconds 340 --check skip`, a cycle of 270 s had one full snapshot of 880 MB and eight diffs of 11 MB. That is 72 bytes per transaction, against 587 without diffs.
The validator and the generator shared 3 cores with other jobs, and 2.8% of the transactions timed out. The logs were not kept, so the cause is unproven.

## Changes after the run at 100,000 tx/s

None is measured with the full state. The figures are computed.

| Change | Expected effect |
| --- | --- |
| The auditor's scan keeps 8 bytes per wallet and a bitmap per asset in use, instead of 16 bytes | Up to 1.5 GiB less at a snapshot and at a start, less 24 MiB per asset. With 40M accounts, one start from the genesis peaked at 7.84 GiB against 7.90 |
| A snapshot is written within a minute while that occupies the disk for at most a third of the time | 60 s instead of 215 on a fast disk, so less to replay and fewer saved originals. Its effect on the log's fdatasync is unknown. A state below 7.7 GB keeps its rate |
| [A snapshot that does not fit](full-disk.md) replaces the older one, becomes a diff or is skipped | The genesis and two full snapshots, 86 GB, suffice instead of 115 |
| `full_state.py` waits for the bench's report after an exit, and fails for a violation | |

Ten minutes still need about 80 GB, not 70. A first snapshot that is a diff against `genesis.snapshot` would save 28.8 GB, but only in a chain's first 32 snapshots, and would make that file's damage cost them all. It was not built.
