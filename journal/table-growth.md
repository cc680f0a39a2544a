# Growing the primary's tables

## Problem

A table or Merkle level that ran out of capacity was copied into a buffer 25% larger, inside a block. With 3M wallets and 6M accounts, confirmations stopped for 1.3 s at the first new wallet, and again later.
Seats and orders were in `Vec`, which the process allocator also copies to grow.

## Options

- Chunks behind a directory. Every access gets another dependent load, on a path that is bound by cache misses. Not built.
- Reserve the largest size as address space. With 2^31 wallets and accounts that is over 300 GB per state, and seats would need a reservation in each of 1,024 markets. It fails under strict overcommit or
  an address space limit. Not built.
- **`mremap` between addresses that are aligned to huge pages (chosen).** The kernel moves page table entries, and an access stays one addition. Growth already had exclusive access, so the address may change.
  Tables below 2 MiB stay on the heap, so that small markets need no mapping. `mesa-memory` holds it, and the chain store uses it too.

The indexes of books and holds are B-trees, which never rehash.

## A wrong guess

Removing the copy was expected to remove every pause. It left a p99 of 11 ms: in a virtual machine, the first write to a huge page waits while the host maps it, and tables whose sizes
are multiples of each other reach a new page in the same block. A background thread now touches the page after each table's end.

## Measurements

The primary's CPU time per block of 2,000 openings, while growing from 20M to 45M accounts (12,500 blocks). `RAYON_NUM_THREADS=1 benchmark growth` in `crates/differential`, dev profile,
a virtual machine with 32 shared cores at a load average of 40 to 120. The first two variants ran alternately, and the third ran beside them.

| Variant | p50 | p99 in three runs | Longest in three runs |
| --- | --- | --- | --- |
| Copy | 0.56 ms | 4.3, 9.7, 10.1 ms | 3.6, 5.2, 4.9 s |
| `mremap` | 0.57 ms | 10.6, 11.2, 11.4 ms | 67, 56, 57 ms |
| `mremap` and prefault | 0.54 ms | 0.80, 0.90, 0.81 ms | 16, 14, 11 ms |

The reference workload (2M accounts, blocks of 2,000, one thread, three alternating runs) took 424 to 502 ns per transaction to run before and 409 to 472 ns after, and 634 to 678 ns to hash before and 660 to 704 ns after.
Those builds also differ in rules version 2 and in dropping unchanged orders from the delta. On market operations alone, the hash stage rose from about 460 to 620 ns, probably because of the latter;
a hash set in place of a sort of all writes gained little.

## On real machines

`--workload growth --rate 80000 --seconds 630 --check live` on 4 validators and 2 client hosts of 8 vCPUs each, with `history_retention_blocks=15000`, on commit `ec342d2`. The state grew from 20M to 45M accounts.

| Measure | Result |
| --- | --- |
| Transactions | 50.4M, with no violation |
| Confirmation p50 / p99 / p99.9 / longest | 29 / 68 / 140 / 290 |
| Longest gap in confirmations | 87 on one client host and 111 on the other, each of which used two validators |
| Memory at the end | 10.8 GiB |
