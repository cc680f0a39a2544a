# The final check in five sites

## Question

Do the promises and the latency targets hold for 30 minutes at 100,000 tx/s on 40 machines in five sites, while sites are lost, validators lie or restart, the lock scheduler races and the power fails?
Earlier runs on real machines lasted at most 60 s, pruned nothing, lost a site only by `SIGSTOP`, and ran no block with the lock scheduler. One machine has neither the cores for this load nor a way to drop unsynced writes.

A rehearsal with seven validators comes first. It asks whether the history fits on a disk of 8 GiB, and whether the store and the checks keep up with 100,000 tx/s.
