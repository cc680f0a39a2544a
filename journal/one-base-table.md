# One base table

A validator held each wallet and account three times: in the primary executor, in the auditor and in the chain store. [200M wallets and 400M accounts](full-state.md) took 63 GiB, and the target is 24.
Now the chain store's tables are the only copy. This entry covers the primary, the committer and the start. [Another](auditor-verified-groups.md) covers how the auditor verifies that copy.

## Results

All runs had one validator with 8 cores of a shared 32-core AMD EPYC VM, a release build, a load over loopback without TLS or the history check, and **its files on tmpfs**. Each row is one run.

| 200M wallets, 400M accounts, 1,000 markets | Load average | Peak GiB | From SIGKILL to `ready` afterwards |
| --- | --- | --- | --- |
| `uniform`, 100,000 tx/s for 40 s. 1.5% were refused | 46 to 67 | 21.2, and 21.6 during the next start's scan | 7.1 s, of which 4.0 read and hashed the state |
| The same for 30 s on a starved machine. 10% were confirmed | 110 to 340 | 22.6 | 19.6 s |
| `national` without payment ids, 98,000 tx/s for 60 s. All were confirmed, with a p50 of 16.5 ms and a p99 of 28.7 | 22 to 43 | 21.8 | 8.8 s |
| `mesa recover successor --skip-history`, which replayed 19,000 blocks in a total of 49 s | 48 | 19.5 | |

The first start, from the genesis, took 36 s. The kernel spent 65 s of CPU time on it, mostly on fresh pages, and the auditor scans a genesis on one thread before the node starts.
The first and third runs published snapshots. **None had a rotation, a disk, a gateway, a load during the restart or payment records.** 2^23 of those add about 2 GiB, because they still exist three times.

The idle validator takes 20.8 GiB. These parts are computed:

| Part | GiB |
| --- | --- |
| The base: 40 bytes per wallet and 16 per account | 13.4 |
| The auditor's trees, and the primary's | 3.0, 1.5 |
| The served check's sums, the primary's buckets and the change indexes | 0.3, 0.1, 0.1 |
| The [prefaulted heap](heap-prefault.md) | 2.1 |

### The cost

The aim was 1 µs more per transfer. **It is 1.9 µs**, most of it in the auditor, which now hashes each group before and after a block.
This is CPU time in µs per transfer, from the threads' `schedstat`. `97be98ce` and `3283f9f4` alternated with `uniform` at 100,000 tx/s for 10 s, 3M wallets and 20M accounts, at load averages of 15 to 26.

| Threads | Three copies | One copy |
| --- | --- | --- |
| `executor` | 2.00, 2.01, 1.98 | 2.24, 2.39, 2.11 |
| `auditor-execute` | 0.55, 0.54, 0.54 | 0.76, 0.85, 0.73 |
| `auditor-hash` | 2.15, 2.21, 2.16 | 3.67, 3.67, 3.51 |
| With `guard` and `storage-state` | 5.60, 5.75, 5.64 | 7.61, 7.96, 7.25 |
| Peak memory, GiB | 4.1 | 3.3 |

Copying the groups out of the base was 6% of the executors' samples. A later change removed a bounds check per record from that copy and from the primary's reads of siblings. Its gain was not measured.

## The primary's overlay

A block declares what it can write, so the primary copies those records into its overlay before the block runs, with prefetches. Workers then change slots in place and never the structure.
A slot counts the blocks that list it. A rollback or the committer's progress releases a block's list, and a slot without references is freed. Only the last option was built, and the figures are computed.

| Option | Why not |
| --- | --- |
| A library's hash map | Growth and tombstones rehash about 600,000 entries inside a block, and a group of 16 needs 16 probes |
| Whole groups, behind an array per group | About 1.5 KB per transfer. A committer that lags by its 768 queued blocks would cost 3 GB |
| **Chains of records, behind 2^24 buckets that are the low bits of the index** | 256 bytes per transfer. A group's buckets are one cache line, nothing is rehashed, and a table below 2^24 records has no collisions |

Slots hold unpacked records, so a maker's wide wallet no longer takes a lock in each transaction.

## The base must wait for the executors

Releasing an overlay only after the committer is not enough. An executor can be on one fork while consensus finalizes another, and the guard learns that through a queue. It would read the other fork's records, and the auditor would report corruption.
So the guard raises a height limit when it finalizes a block, and the state thread waits for that. No executor waits. A halted or dropped guard removes the limit, so the store's queues always drain.

## Corruption is neither a veto nor a halt

A group that fails the auditor's verification says nothing about the block. The guard then emits no event, and the node executes itself again.
The primary's groups of wallets are larger than the auditor's, so it can hash a wrong sibling that the auditor has not read. That causes a veto, and the tie-break therefore has the auditor verify every group that the primary hashed before it halts.

`guard/tests/guard/base.rs` is its own committer, and `cli/tests/recovery/guard.rs` plants the same bugs in four validators at once. Two things surprised us:

- The served check often notices a wrong record first, and refuses the reads of its group. A client then cannot sign the payment that would cause the restart. The node stays `inconsistent` until an operator or another payment restarts it.
- The control `remove-gate` finalizes the primary's wrong result into the base. In 4 of 8 runs on starved cores, every node then restarted and stopped serving that result. Ignoring the mismatch left the served check without results. The control now keeps the auditor's overlay.

## The start

Each piece of 32,768 records is read once. While it is in the cache, the same thread hashes it for both executors, sums it for the served check, and packs it into the base. The sums thus come from the bytes that the auditor hashes, as they must.
In 0.5.0, summing and copying followed the load, and the API listened 17 s later. That now takes 2 to 3 s.

## Wallets of 40 bytes

A nonce of 32 bits and no policy index save 1.5 GiB, without which full payment logs would exceed the target. A wallet with a policy is now wide, which costs about 130 bytes. That loses memory once over 6% of the wallets have policies.

## The change index

A read at the confirmed level looks up the height of its record's last change. With 200M wallets, 24 records shared an element, and a read of an unchanged one searched every unfinalized delta below that height.
In the starved run this was 13% of the process's samples, and half of the mempool thread. An element now has the last record's high bits, its position in the delta, and the last height of any other record.
In the third run the same reads were under 1% on that thread. The loads differ, so that is no measurement of the change alone.
