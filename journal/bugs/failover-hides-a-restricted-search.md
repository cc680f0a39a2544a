# A failover between two archives hides that a search was restricted (open)

- **Found by** a model tester of the recovery, in 4 of 4 runs.
- **Symptom.** With `--old-archive A,B`, of which only B lists the key as a participant, `mesa transaction --reference` says that no confirmed transaction has the reference of a finalized payment. It takes one connection reset to A at the right moment.
- **Cause.** The search and the probe of whether it was restricted are two requests. A answers the first with a filtered, empty page, and B answers the second.
- **Not tried.** Sending both on one connection, or stating in each page whose records it covers.
- **Test.** None yet.
