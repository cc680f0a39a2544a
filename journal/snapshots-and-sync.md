# Snapshots and state sync

A snapshot of 20M accounts is 0.9 GB and takes 7 s at the paced rate, while blocks keep arriving. Figures are from a
shared 32-core VM under heavy load.

## Copy-on-write

| Option | Why not |
| --- | --- |
| Freeze the tables and queue deltas | Reads would walk 350 more deltas during every snapshot. |
| Copy pages on write, or `fork` | 50,000 tx/s touch most pages within seconds, so memory doubles. |
| **Save a record's old value if it changes before it is copied** | Chosen. Memory follows the changes, and reads are unaffected. |

The first two were rejected on these estimates, not built. The copying thread keeps normal priority, because it holds
the state's read lock; only the verifier runs at low priority.

## Reading above the finalized state

A confirmed read looks through about 33 deltas. The first version had a Bloom filter per block, and admission spent a
quarter of its time in their cache misses. An array of each record's last-change height replaced them. With
`measure DIR 250000 6`, two runs each, a read went from 1.8 and 1.7 us to 1.1 and 0.9 us (p99 from 20 to 7 us), and
`confirm` from 0.05 to 0.3 ms per block of 5,000 transactions. The array takes 58 MB.

Order books have no index. Maintaining one would cost every order change on every validator, and a scan costs only
the reader.

## Staggering against several sources

The first schedule started a snapshot a fixed time after the previous one, with a different offset per validator. No two
validators then had the same file, so a download had one source and a failover started over. Snapshots now start at
fixed slots, in groups of about four.

## When to sync

A lag in blocks says little: empty blocks replay thousands of times faster than full ones. The validator measures its
replay speed for a second and compares it with the download's estimated time. A setting that forced a sync at a fixed
lag was removed after its test failed: replay had finished before the download began.

With 4 validators, 20M accounts and a load average above 100, a wiped validator downloaded and verified 880 MB from
one peer in 11.7 s and was ready 41 s after the wipe. That cluster confirmed only 4,500 of the offered 50,000 tx/s.
