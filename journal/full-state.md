# 400M accounts on one validator

200M wallets and 400M accounts [extrapolated](auditor-memory.md) to 63 GiB, and 3 more during a snapshot, against a limit of 64.

That entry attributed 54 bytes per wallet to the executor's trees, which was a wrong guess. The trees took 32, and the mempool's wallet table takes 24.

A table that is loaded with over 2^25 records now recomputes the leaves' parents too, so the trees take 8 bytes, which saves 4.5 GiB. A change then hashes 16 records instead of 4. Smaller tables keep that level and their speed.
