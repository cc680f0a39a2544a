# A node's resident memory keeps rising late in a soak (open)

- **Found by** a model tester under stress: 5 to 15 MiB a minute in two soaks.
- **Probable cause.** Another model tester read the allocated bytes from mimalloc's page table in two more soaks, and found no leak. `retain_freed_memory` disables purging, so the resident size is the high-water mark of a fragmented heap. A validator's mark rose in shrinking steps (222, 99, 60 and 40 MiB) at the period of its 128 MiB log segments, each of which `compact_segment` holds in memory twice. Gateways rose without steps.

| MiB | Resident | Allocated, from minute 20 |
| --- | --- | --- |
| A validator, 55 minutes at 1,500 tx/s | 685, 900, 1,008 and 1,034 at minutes 6, 18, 36 and 54 | 188 to 192 |
| Its gateway | 499, 562, 612 and 642 | 152 to 159 |
| A validator, 46 minutes at 10,000 tx/s | 1,438 from minute 15 to the end | 297 to 313 |
| Its gateway | 916 at minute 15, and 960 at the end | 241 to 252 |

- **It slows down.** A model repeated the first soak for 125 minutes on commit 9637ad39, on a loaded host.

| MiB at minute | 20 | 40 | 60 | 80 | 100 |
| --- | --- | --- | --- | --- | --- |
| The store's writer, resident | 944 | 1,100 | 1,132 | 1,156 | 1,167 |
| Allocated | 185 | 192 | 191 | 192 | 191 |
| Another validator, resident | 912 | 1,002 | 1,008 | 1,036 | 1,036 |
| Allocated | 180 | 186 | 188 | 188 | 187 |
| The gateway, resident | 499 | 567 | 581 | 584 | 584 |
| Allocated | 137 | 153 | 161 | 166 | 169 |

- **The gateway's allocated bytes** rose in one size class, of 10 KiB, until it had about 2,140 blocks. That fits the cache of linked windows, which holds 2,048.
- **Not shown.** There was no control with purging, and no run of days.
- **Not tried.** Compacting in pieces. Purging would bring back the page faults that [it was disabled for](../speed.md).
- **Wrong guess.** At minute 105, the rise seemed to have ended. Then one validator rose by 34 MiB and the gateway by 30, at a load average of up to 380, while the gateway's allocated bytes stayed between 168 and 172 MiB.
- **Test.** None. A step can take an hour to show, and no count is known to be too high.
