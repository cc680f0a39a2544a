# The block log

Every ACK and VOTE waits for one `fdatasync` of the log, at 8 to 70 MB/s. All figures are from a 32-core Firecracker
VM with ext4 on virtio that other jobs were using, so only differences within one table mean anything.

## How to write

A C probe wrote a block and then two 4 KiB records, each followed by `fdatasync`, 100 times. Median ms, two runs, on
an otherwise quiet machine:

| Method | 160 KiB block | 1.4 MiB block | Small record |
| --- | --- | --- | --- |
| Append | 0.74, 0.64 | 1.47, 1.86 | 0.37 to 0.53 |
| `fallocate` first | 0.58, 0.53 | 1.32, 1.38 | 0.38 to 0.42 |
| Append with 32 KiB of zeros after a block | 0.72, 0.65 | 1.61, 1.63 | 0.21 to 0.23 |
| The same with `O_DIRECT` | 0.44, 0.43 | 1.42, 1.12 | 0.17 to 0.22 |
| The same with `O_DIRECT` and `fallocate` | 0.42, 0.41 | 1.42, 1.12 | 0.18 to 0.22 |
| Overwrite of a file filled in advance | 0.25, 0.31 | 1.11, 0.84 | 0.17 to 0.21 |

Filling in advance is fastest but doubles the disk traffic, and the log is history, so segments cannot be recycled.
The 32 KiB of zeros give the small batches the same latency for 1.6 MB/s. `fallocate` adds nothing to `O_DIRECT`.

**Wrong guess.** The first version stayed buffered, because 0.25 ms did not seem worth aligned buffers. The probe had
deleted its file between runs and so reused its pages. A validator never does: every page of a growing log is new to
the VM and faults into the host. A profile of a real validator at 250,000 tx/s had storage at 14% of the machine, more
than half of it in `init_pages_in_batches`.

| `measure DIR RATE SECONDS`, load average above 100 | Block append p50 | History thread | Snapshot thread | System time |
| --- | --- | --- | --- | --- |
| 400,000 tx/s for 20 s, buffered (two runs) | 8.2, 7.9 ms | 1,034, 785 ns/tx | | 19.0, 12.2 s |
| The same with `POSIX_FADV_DONTNEED` behind the log and the receipts | 5.6, 3.2 ms | 769, 558 ns/tx | | 14.1, 11.7 s |
| 250,000 tx/s for 40 s, buffered (one run) | 5.7 ms | 973 ns/tx | 358 ns/tx | 22.2 s |
| The same with `O_DIRECT` for the log, snapshots and runs | 2.0 ms | 704 ns/tx | 61 ns/tx | 9.8 s |

The cost is that old data is read from the device: the median lookup by id went from 0.1 to 0.7 ms. The log's readers
use `O_DIRECT` too, because a buffered read-ahead could race with the direct write of the tail. Receipts stay buffered
and are evicted 16 MB behind the writer: they must be readable at once, and a direct write per block would add 50
device writes a second to an idle validator. (They later moved to direct I/O too: [storage-cost.md](storage-cost.md).)

## Torn tail or damage

Calling damage a torn tail lets a validator sign twice. Calling a torn tail damage halts the network after a power
loss on a third of it. A checksum alone cannot separate the two in the last batch.

- A commit record with its own `fdatasync` would decide it, and doubles the latency. Rejected.
- Chosen: three independent signs that a batch was synced. A later batch exists (its frame is salted, so a payload
  cannot forge one); an unsynced watermark is beyond it; or all its sectors are present, which no torn write explains.
  The tests cut every batch at every byte, drop every subset of its sectors, and change every byte.

A lost state is itself a log record. Otherwise a crash between the repair of the log and the signer's first write
would leave an intact-looking, stale disk.

## Not done

The safety state is in every batch and is never compacted. An idle one-validator network logs about 3.7 KB per block,
and the certificates grow with the validator count. A separate ring file would fix that for a second `fdatasync`.
