# Tables that grow in place, and reads without a lock

## The problem

The store's tables were vectors at exactly the snapshot's length, under one read-write lock. Three faults followed.

- The first new account of 20M copied the table while the writer held the lock. Admission reads nonces under that lock, so every validator stopped for 3 s at the same block ([speed.md](speed.md)).
  The allocator never returns memory, so the old copy stayed resident.
- A page of holds copied and sorted all holds of the account, and a book read scanned every order. The writer queued behind such a read, and admission behind the writer:
  with 1M holds and four readers, other clients' p99 was 2.4 s.
- A retry of 20,000 executed transactions took 10 s. Each lookup opened a log segment and read it with direct I/O.

## Growth

| Option | Verdict |
| --- | --- |
| Spare capacity at load | Only postpones the copy. |
| Reserved address space | Needs a maximum per table. Reserving 2^32 records for each market's tables exhausts the address space, and tighter limits belong to the rules, which change. |
| `MappedVec`, as in the ledger | `mremap` moves the table, so readers need a lock. Loading it copies the snapshot's vector, whose 0.9 GB then stay resident. |
| **The loaded vector, then segments of doubling size** | Chosen. Each segment is a `MappedVec` that is sized once, so its pages are lazy. Nothing moves, and an appended record costs one more load. |

Only the last was built. Vectors of records become vectors of atomic words without a copy; a test pins the address, because that relies on the standard library's in-place `collect`.

## No lock

A view already took each recently changed record from a block's delta. So it only needs the base state never to pass it: a view pins its height, and the state thread waits for pins below the block
that it applies. No new view can be that low, so the thread cannot starve. Readers and admission never wait for it. Copy-on-write pages were rejected on paper: three random writes per transfer would each copy a page.

## Indexes

**First plan:** persistent B-trees, updated with each block. On paper, 40 makers in 12 markets rewrite up to 15,000 orders per block, which at about 3 us each is 45 ms per 20 ms block. It was not built.

Makers rewrite the same records, so the indexes are lazy. Applying a block sets a bit per changed record, and a reader updates each marked record once. Above 8,192 marks the state thread updates the index itself,
which bounds the work that a rare reader inherits. There is one index per read level, because a shared one would cross the unfinalized blocks with every other read.

Admission looks up an order by client id for a cancellation that cannot pay its fee. That index first shared the lock of the book's index, which put admission behind a page again. It now has its own.

## Measurements

`measure DIRECTORY RATE SECONDS MODE` (an example of `mesa-storage`), dev profile at opt-level 2, on a shared virtual machine of 32 cores with a **load average of 110 to 270**. Maxima therefore include scheduling delays.
Old is release 0.1.0 with the same example. Three alternating runs each; the ranges include the worst.

`100000 10 growth`: 20M to 45M accounts in 10 s.

| | Old | New |
| --- | --- | --- |
| Longest account read | 6.7 to 9.8 s | 3 to 46 ms |
| Longest commit | 7 ms to 2.0 s | 6 to 9 ms |
| Peak memory | 3.2 to 3.3 GB | 2.0 GB |
| 20,000 lookups | 10.2 to 14.3 s | 0.44 to 1.0 s |

`50000 6 markets`: 1M holds of one account, a book of 250,000 levels, 15,360 rewritten orders per block, and one reader.

| | Old | New |
| --- | --- | --- |
| Page of 1,000 holds, p50 | 19 to 39 ms | 0.15 to 0.17 ms |
| Book of depth 1, p50 | 20 to 34 ms | 0.05 to 0.07 ms |
| Longest account read | 133 to 973 ms | 13 to 32 ms |
| State thread per transaction | 0.18 to 0.25 us | 0.89 to 1.1 us |
| Peak memory | 1.3 GB | 1.5 GB |

The last two rows are the price: four marks per changed order, and two ordered indexes with their own copy of the indexed records. The committer's work is unchanged, because it does not touch the indexes.
The parts of the lookup gain (sorted keys, one read per chunk, the cache) were not measured separately.
