# Stored data that is zeroed, deleted or another node's

Fault tests found answers invented from zeros, a log that accepted writes after its deletion, and nodes that ran on other nodes' files.

| Problem | Chosen | Rejected |
| --- | --- | --- |
| The CRC of no bytes is 0, so a zeroed extent was a valid empty one, and was cached | Count a chunk's receipts and entries against its row before caching it | A checksum over the chunk table changes the format |
| `genesis.snapshot` has no checksums, and balances were read from it unverified | The auditor verifies it in the background at each start, which yields a CRC per 16 KiB for later reads | A header check misses zeroed records. Verifying at the first read delays a client |
| Writes to a deleted log succeed | Two `stat` calls after each `fdatasync` compare the path with the descriptor | A periodic check leaves an interval of signatures. The link count misses a rename |
| A validator started with another's signer state | An empty file whose name is the owner | The owner in the segment header changes the format. A file with content can itself be damaged |
| A volume per quarter of the retention, with three descriptors each, while an archive is down | A volume spans a quarter of the heights that wait: 86 descriptors after 80 s at a retention of 40 blocks | A descriptor cache is another mechanism, and lookups would still search every volume |
| A network created twice from one description imports the first one's ledger | `mesa genesis` keeps a record next to the description, and refuses | See below |

A random nonce would give each creation its own chain id, but every operator builds the genesis separately and must get the same one. A new validator could exit when a peer
shows its signature, but a validator restored from a backup made before its first start sees the same, and must catch up.
The record does not help if the description is copied to another machine, so the manual also asks for a new name.

A log from before the owner file belongs to the next node that opens it, because a signer state does not name its validator.
