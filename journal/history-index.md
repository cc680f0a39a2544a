# The history index

Lookups by id, nonce, reference and account need about five index entries per transfer. The budget is 1 us of CPU per
transaction at 400,000 tx/s. Figures are from a shared 32-core VM under heavy load.

| Option | CPU per transaction | Index bytes per transaction |
| --- | --- | --- |
| fjall 2.11.2, default options, 8-byte keys, empty values, one unsynced batch per block (`experiments/history-fjall`, 4M transactions, load average 400) | 25.6 us, the index alone | 56 |
| Sorted runs (`measure DIR 250000 40`, 10M transactions, ext4, load average 140) | 0.70 us with the receipts, plus 0.10 us of merges | 40 |
| The same at 100M transactions (`measure DIR 800000 125 no-snapshots`, tmpfs, load average 55) | 0.80 us, plus 0.33 us | 40 |

fjall was not tuned, and the load inflated its time; neither would close a gap of this size. It pays for a journal, a
skip list and variable-length keys, none of which this index needs: replay is its journal, and an entry is one `u64`.

At 100M transactions a lookup by id took 0.57 ms (p99 1.2 ms), and a page of up to 100 receipts 6.6 ms (p99 23 ms).
That run was on tmpfs, because the disk had no room for 33 GB; on a disk, add a device read per run and per receipt.
With merges it exceeds the budget by 13%.

## Choices

- **32-bit keys.** A full hash and a location would take 16 bytes. A short key only costs a false match, which reading
  the receipt exposes: 0.2 per lookup per 100M transactions. Accounts use their id, and ids, nonces and references have
  their own key ranges, so a lookup by id never collides with an account that has millions of entries.
- **No Bloom filters or fence pointers in memory.** Memory would grow with history. A run is a B+ tree, and a lookup
  reads three or four pages of it.
- **Only finalized blocks.** A block that is only confirmed gets a small hash table from the first lookup that needs
  it. After a quiet period that lookup builds about 32 of them, which took up to 117 ms at 800,000 tx/s.
- **Payloads stay in the log.** A row holds the offset. Checksums per 32 entries make a point read verifiable without
  hashing the block.
- **Damage.** The first version repaired one block per failed read, and a truncated file was still unrepaired after 95 s. Now the blocks
  after a damaged one are probed, and a volume with a short file is backfilled whole.
