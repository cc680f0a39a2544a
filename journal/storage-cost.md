# The cost of storage per transaction

At 400,000 tx/s history alone took a third of a core. The goal was 0.7 us per transaction for everything after execution. All figures are from a 32-core EPYC VM
(ext4 without a journal, mounted with `discard`) that other jobs were using, at a load average of 17 to 58.

## Result

`measure DIR 400000 12 no-snapshots`, alternating, in ns of CPU per transaction:

| Thread | Before | After |
| --- | --- | --- |
| History | 817, 898, 812 | 324, 315, 354 |
| State | 81, 84, 79 | 81, 81, 78 |
| Merges (one level) | 101, 104, 94 | 101, 95, 101 |

A real validator of four at 200,000 tx/s for 15 s (3M wallets, 20M accounts, one run, some idle seconds included) spent 398 ns in history, 396 in the log writer, 145 in
the state thread, 101 in the committer and 90 in a part of a snapshot. That is 1.1 us, so **the goal is missed**. Most of the log writer's time is per block: its
fdatasyncs, at two or more device requests and wake-ups each, take about 5% of a core on an idle network. The validator that answered all 200,000 tx/s spent 486 ns in the committer.

## Options

Each figure is the `perf` share of the functions concerned, in ns per transaction, from one pair of runs of the same command.

| Option | Before | After | Kept |
| --- | --- | --- | --- |
| Link index entries into the hash table at the first lookup, not on insertion | 148 | about 10 | Yes. That lookup links up to 2M entries; the slowest of 1,000 took 23 to 51 ms, and 51 to 65 before |
| Read references and accounts without decoding the transaction and its events | about 170 | 58 | Yes |
| Direct I/O for receipts, with the newest bytes read from the write buffer | 81 to 163 in page allocation | 16 | Yes. Recent receipts are now a device read |
| `crc-fast` (carry-less multiplication) instead of `crc32c` | 50 | 32 | Yes. The rest is cache misses |
| Sort by three radix passes over all 2M entries | 113 | 109 | No |
| One radix pass, then two per bucket in the cache | 110 | 63 | Yes |
| Load a delta's records under the read lock before applying it | 93 | 160 | No (commit `aba2e8f`) |
| A merge without branches | 105 | 115 | No (commit `975acf9`) |

**Wrong guesses.** A radix sort should have been three times as fast as a comparison sort. Alone it took 21 ns per entry against 26, with 8-bit or 11-bit digits; we
attribute that to passes that scatter over 16 MB. The first comparisons also used the system allocator, whose small pages doubled the state thread's time, so the example now uses the validator's.

Not tried: the log writer copies a proposal twice, 26 ns in all. A wallet read costs admission 0.8 us, mostly a binary search in a delta; an index of positions
would remove that, but a validator of 40 admits only its own share.

## Background work

With the defaults a snapshot starts every 30 s at any rate above 33,000 tx/s. It takes 8 s, of which the auditor's scan is about 1 s on one core. The scan and the merges ran at nice 10,
the same as the signature workers, and now run as `SCHED_IDLE`. We did not measure that change by itself. Its cost is that they get under 3% of a core while no core is ever idle, and pruning
waits for them. They share no lock with the committer; the stop signal had one, and is now read without it.

A probe appended 160 KiB with `O_DIRECT` and `fdatasync` every 10 ms while another process worked on a file of 0.9 GB:

| Meanwhile | Longest append, ms |
| --- | --- |
| Nothing | 8 |
| Direct write | 8 to 11 |
| `unlink` | 40, 42, 47 |
| Truncation by 8 MiB every 10 ms | 12, 14 |
| `fdatasync` of a buffered write | 558; 1,064 on a loop device |

Every snapshot from the third on removes one, so large files are now freed in steps. A file that is still open or has a hard link is only unlinked.

## Three stalls

**18 s on a loaded machine** ([first report](load-generator.md#the-reference-load-on-one-machine)). Not explained, but a snapshot is not needed for it. With snapshots off, 32 busy processes on the
cluster's 16 cores for 5 s cut 50,000 tx/s to between 4,000 and 29,000, because the workers run at nice 10. Another run without snapshots, on a loop device, stalled by itself for about 10 s,
and the generator lagged by 1 s as in the first report. It did not recur in two runs that recorded system counters. Twenty snapshots in 180 s at a load average of 36 to 58 caused no stall.

**3 s on loop devices.** This was a wrong guess; [speed.md](speed.md#the-3-s-stall-at-the-start-of-the-fault-runs) has the cause. The log preallocates nothing, and `mesa genesis` syncs its snapshot. Copying and syncing that snapshot on the same loop device during the load stopped all confirmations for 3.7 s,
because the log's fdatasync waits for the other file's pages. That matches the symptom, but we have no record of such a writer in the original run. The log needs a disk without bulk buffered writers.

**Restarts of 17, 32 and 43 s.** The logs of those three were not kept. In the slow starts of the other fault run, loading took 6 to 9 s, replaying the local log 3 to 7 s, and fetching the blocks missed meanwhile
1 to 17 s, and 48 s on one machine. A first start on the same machines loaded in 3.6 s. Each second of loading adds to the catch-up, which ends only as fast as the machine outruns the network.

The log scan and the heap prefault (with the remaining setup, 1.8 to 3.8 s there) now overlap the executors' load, and replay reads 2 MiB at a time instead of opening the segment for each record. Here, on 8 cores, the time
to start was 1.2, 1.1 and 1.8 s before, and 0.8, 0.7 and 2.8 s after; this machine mostly reuses mapped memory, so it cannot show the effect on those.

## Safety states in the log

| Idle network | Log bytes per block | Of which safety states |
| --- | --- | --- |
| 4 validators | 4,839 | 3,042 |
| 40 validators, at fewer than two states a block on an overloaded machine | 8,634 | 4,635 |

That is 26 to 47 GB a day at 16 ms slots. `history_retention_blocks` bounds it, because each segment starts with the latest state and old segments are deleted whole. Without retention it is not compacted.
Rewriting a segment would move the payloads that history refers to, and a hole fails the batch's checksums. A separate file would change the released format of the one record that prevents double signing,
and would leave the other 37 to 46% growing.

## At 500,000 tx/s

`measure DIR 500000 40` (release, blocks of 10,000 transfers, one snapshot without the auditor's scan, one run at a load average of up to 124), in ns of CPU per transaction:
history 325, merges 179, log and commit 175, state 119, the snapshot's copy 45. That is 0.42 cores, and 1.7 GB of memory. The snapshot took 8.1 s. The run was too short for the third level of merges.
A block's append took 3.2 ms at p50 and 12.3 at p99; in a quieter run without a store, 2.7 and 7.8.

The options were compared by two alternating pairs of `measure DIR 500000 12 no-snapshots`. They were built together, but each affects another thread. The first run was disturbed: unchanged history code took 416 ns, and 306 to 337 later.

| Option | Before | After | Kept |
| --- | --- | --- | --- |
| Merge a page of each run at a time with the stable sort, instead of a minimum per entry | 84, 78 ns | 58, 67 | Yes |
| Log a proposal's prefix and payload without joining them first | 293, 189 ns; p50 5.2, 3.0 ms | 171, 178; 2.9, 2.6 | Yes |
| Prefetch a delta's records 24 ahead | 104, 93 ns | 98, 101 | No. Independent stores probably overlap already |
| Nice 10 instead of `SCHED_IDLE` for a snapshot's scan: the share of a core next to one busy thread at nice 10, with `sha256sum` as both | 2.4% | 41% | Yes. Its effect on the p99 at the reference load is not measured |

Merges now have normal priority: their write rate already bounds their CPU time, and pruning waits for them. Three levels write 40 bytes per transaction each, which is
60 MB/s against a limit of 64 MiB/s, so the limit is now 128. That follows from arithmetic, not from a run.

**Wrong guess.** In the dev profile a merge cost 300 ns per transaction and looked like the worst item. The release profile inlines its iterator, and it cost 80.

Index entries are the only bytes of a block that are rewritten. Merging 16 runs would save one of three rewrites, but a full volume would have 10 runs instead of 3, and every lookup searches each. Not tried.
