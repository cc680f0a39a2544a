# Old history is in an object store, with one index across volumes

## Problem

History took 329 bytes per transaction on one file system, which is 1.4 TB a day at 50,000 tx/s. A lookup searched every volume: 4,403 volumes cost 4,297 reads and 17,507 open files.
The local keys have 30 bits of hash, which would yield 2,900 false matches per lookup after a year.

## Decision

Blocks and indexes are Merkle trees of compressed pages in immutable objects, and numbered catalogs list their roots. Only the chosen options were built.

| Question | Options | Choice |
| --- | --- | --- |
| What an object is | A local volume's files; or a format of its own | Its own. A volume's payloads are in the log, and its index has short keys and ordinals that mean nothing in another volume |
| Who writes | Every validator writes identical bytes; one elected writer; or any writer that creates the next catalog first | The last. Nodes hold different confirmations, so their bytes differ, and a conditional write needs no election |
| What permits pruning | The writer's word, a hash with samples, or reading everything back | Reading back, as for archives, so the retention needed only one more set of heights. The index is not read back, because the blocks can rebuild it |
| The index | A filter per volume; or merged runs | Merges of four. Filters still cost a probe per volume. Merges of eight write a third less, but search half as many segments again |
| Repairing blocks | Write the same object again; or a new root | A new root, whose children route the damaged heights to a new tree. Another writer or Zstandard version would not reproduce the bytes |
| Who reads | Every node; or only those that do not vote | The latter. Then no argument about threads and timeouts is needed to show that a hung store delays no vote |
| Credentials | The library's default chain; or two variables | Two variables. The default falls back to a metadata address |
| The parallel audit | Trust the stored snapshots; or compare each with the end of the preceding range | Compare. Each range also replays the next block, whose time and version only it can check against the parent's |

Catalogs are not signed. A quorum's signature would need a new protocol message, and every signer would have to verify the index.

## What each change gains

| Change | Before | After |
| --- | --- | --- |
| Local volumes grow while pruning waits for a snapshot, at 4,400 blocks with a retention of 4 | 4,403 volumes, 17,507 files, 4,297 reads | 35 volumes, 144 files, 14 reads |
| Sealing, on the reference workload with 1.5M transactions | 329 bytes each | 176 |
| Merges, at 1,023 volumes | 1,023 indexes | 15 |
| A cache of 32 MiB, for a page of 100 records. The two runs also differ in their data | 208 ms | 45 ms |

The first change only removes that way of creating many volumes. A local volume still ends at 2^28 receipts, so an archive still grows linearly. The store is the remedy for that.
The cache matters within one request, because the API reads each record's group of receipts and its block time again, one after another.

| p50 / p99 in ms | 520 volumes, 0.24M transactions, directory | 4,368 volumes, 2.4M transactions, directory | 31 volumes, 0.9M transactions, SeaweedFS |
| --- | --- | --- | --- |
| A present id, partly cached | 2.0 / 17 | 1.8 / 7 | 1.8 / 20 |
| An absent id | 1.4 / 17 | 2.7 / 11 | 4.2 / 24 |
| An absent reference | 1.2 / 17 | 4.1 / 15 | 2.3 / 20 |
| Up to 100 records of a busy account | 22 / 130 | 45 / 91 | 56 / 233 |
| Up to 100 records of a random payee | 14 / 65 | 21 / 68 | 57 / 239 |

The tails mostly show the host's other load. The medians for absent keys and busy accounts rose by 1.9 to 3.4 times for 8.4 times the volumes, and the smaller store nearly fits in the cache.
At 50 volumes a second the merges lagged, with up to 37 segments. 100M transactions, a release build and a remote store are not measured.
With 20 ms per request, a lookup would take three to six of them in sequence, and a page of 100 records about twenty.

## Ten years

At 50,000 tx/s, that is 1.6e13 transactions, 2.8 PB and 8M volumes, so at most 36 segments. An index has at most five levels, and a lookup of a 54-bit hash meets a false match once in 500.
Each index entry is written twelve times, which is about 250 bytes per transaction. The largest merge then has about 180 TB, and takes months on one thread. It must become resumable and parallel long before that.

## Failures

- The simulation found that a segment with a damaged index and damaged blocks prevented the rebuild of every earlier index: 11 of 1,000 seeds failed.
- One more seed showed that a full snapshot's damaged sidecar withdrew the intact diffs above it.
- Five bugs were planted, and run with 100 seeds. Pruning without the store failed 18, an index error read as an absence 23, a read-back that reads nothing 10, and a rebuild that skips a block 18.
  Removing a volume whose commit had lost its reply failed none, because each simulated step began with a fresh state. With the thread's state kept, it fails one.
- `mesa cluster` gave its gateways a relative location that was already resolved, so they used a second store.

## 104M transactions

`experiments/storage-scale/long_run.py`, with the environment of [the full state's runs](full-state.md#measurements), sent 40 loads of 52 s at 50,000 tx/s in 54 minutes. All were confirmed. The validator had 2M accounts, a retention of 300 blocks and a directory as its store.
It shared 3 cores of a busy Xeon VM with the generator, and was idle while each load was signed, so the mean rate was 32,000 tx/s. With that retention every snapshot is full.

| Maximum in minutes | 0-11 | 11-22 | 22-33 | 33-44 | 44-54 |
| --- | --- | --- | --- | --- | --- |
| Memory, GiB | 2.13 | 2.49 | 2.50 | 2.56 | 2.56 |
| Descriptors | 76 | 66 | 68 | 68 | 67 |
| Data directory, MB | 958 | 876 | 846 | 843 | 898 |

The store had 193 bytes per transaction at the end, probably with replaced indexes that were not removed yet.

| p50 / p99 in ms, release build | 642 volumes, 10.4M transactions | 5,746 volumes, 104M transactions | 36 volumes, 0.9M transactions, SeaweedFS on 10 cores, three runs |
| --- | --- | --- | --- |
| A present id, partly cached | 1.8 / 3.5 | 2.7 / 12 | 1.1-1.6 / 4.9-6.7 |
| An absent id | 1.6 / 2.6 | 1.9 / 12 | 2.4-3.1 / 3.2-9.4 |
| An absent reference | 0.9 / 2.0 | 0.9 / 6.5 | 0.9-1.0 / 1.1-2.7 |
| Up to 100 records of a busy account | 11 / 31 | 20 / 99 | 22-36 / 51-88 |
| Up to 100 records of a random payee | 19 / 34 | 53 / 144 | 13-17 / 35-46 |

**The last row misses 100 ms in the large store, and every p99 more than doubles.** A payee has more records there, so its page is fuller, and the SeaweedFS runs were writing to the same disk. We did not separate those causes.

The earlier 233 ms from SeaweedFS suggested serial reads, but a page's records are already read on 32 threads. No code changed: that run had a dev build and a loaded host.

## A slow writer and slow statuses

In [the final check](final-check-five-sites.md) a gateway returned 27 batches of 500 statuses in 100 s, and the writer was up to 15,000 blocks behind. The gateway's counter of store failures stayed at 0, so the cause was time and not errors. Its logs have no time per step, so the causes below come from the code.

| Cause | Fix |
| --- | --- |
| A fifth of those transactions had not executed. Each took its own search by id, one after another, through 7 to 10 segments | One batch of searches per 64 statuses |
| Every lookup of a batch searched all segments | It starts in the segment of the last match, and ends at its record |
| One thread read, verified, encoded and compressed each block, waited for each object, and also read blocks back | Four threads encode, four objects are written at once, and the read-back has its own thread |

A gateway prunes regardless of the store, so the writer's lag also left it with gaps of up to 1,779 blocks, and 193 calls of `getTransaction` got `history_unavailable`.

A profile of pages then showed 70% of the gateway's CPU time in the lookup pool, whose 32 threads spin for work after each request. Lookups now start threads for the call. Pages have 16 KiB instead of 32, a large block's head has its own, and a request runs on its caller's thread.

`measure_store.py` ran release builds with 1.5M transactions and a cache of 32 MiB, on 8 cores of a host with a load average of 50 to 80. Each column is one run, and the segment counts differ from 3 to 7, so small differences mean nothing.

| p50 / p99 in ms | Directory, before | All but the new threads | All | SeaweedFS, before | All but the new threads |
| --- | --- | --- | --- | --- | --- |
| Up to 100 records of a busy account | 28 / 76 | 16 / 40 | 14 / 39 | 52 / 135 | 29 / 105 |
| Up to 100 records of a random payee | 16 / 44 | 9 / 46 | 9 / 31 | 31 / 112 | 21 / 90 |
| CPU per record of those pages, µs | 470-515 | 457-471 | 336-350 | 520-654 | 547-570 |
| 500 statuses, a fifth superseded | 187 | 66 | 79 | 452 | 211 |

We expected the smaller pages to save CPU time, and they saved little. The new threads saved a quarter, not the profile's 70%. With 0.9M transactions on 4 cores, the store takes 178 bytes for each. Sealing takes 5.1 µs on the four threads and 0.9 on the serial one, and the read-back 2.4.
Neither 104M transactions nor a writer at 100,000 tx/s was measured again.
