# Stalls without a fault

Healthy runs of 0.5.0 had single gaps of 120 to 200 ms in all sites. Two causes were suspected. **Neither change below has been measured by itself on real machines.**

## History flushes

Every validator wrote an index run after the same 2M entries, and ended a volume at the same height. Each flush sorts 16 MB, writes it and syncs three files on the disk of the block log.
Staggered snapshots shift the runs by groups, but only until the next volume starts.

Each validator now shortens both lengths by its id modulo 20, in percent. Different periods drift apart whatever resets them, which a phase would not, and need no coordination. Two of 40 validators still share each length.
Whether the flushes caused the gaps is unknown: each gap began in a second with a flush, but most such seconds had none.

## Abandoned blocks

The next block waits for the rollback. The guard's thread undid the primary and then the auditor, one table after the other, and the primary's rehash ran on the global pool, behind the next block's signature batches.
Under overload, with two or three rollbacks a second, that thread took 0.11 to 0.17 cores instead of 0.06.

The primary now rolls back on its own pool while the auditor does, and restores wallets, accounts and books in parallel. A rollback still takes time in proportion to the abandoned blocks, which first finish their execution.
The mempool then rebuilds its rows, which [are now prefetched](idle-cores.md#the-leaders-mempool-thread).
