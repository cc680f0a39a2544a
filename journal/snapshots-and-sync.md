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

A lag in blocks says little: the time to replay a block depends on its transactions. The validator measures its
replay speed for a second and compares it with the download's estimated time. A setting that forced a sync at a fixed
lag was removed after its test failed: replay of a short chain wins the race with any download.

`mesa bench --local 4 --rate 50000 --wallets 3000000 --accounts 20000000 --check skip --fault ...`, one run each, with
a load average above 100 on 32 cores:

| Fault | Ready again after | Notes |
| --- | --- | --- |
| `wipe:1` at 65 s | 41 s | 880 MB downloaded from one peer and verified in 11.7 s. The cluster confirmed only 4,500 tx/s. |
| `wipe:1` at 55 s | 46 s | Download and verification 10.2 s, restart 2.4 s, catch-up 26 s. The cluster held 50,000 tx/s. |
| `restart:1` at 45 s | 49 s | Loading 6 s, replay of the whole log 26 s, catch-up 16 s. The cluster refused a quarter of the load. |

The restart misses its 15 s target here. Replay verifies every signature twice, and the validator got only a share of
its cores. It has not been timed on a dedicated machine.
