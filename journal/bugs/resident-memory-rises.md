# A node's resident memory keeps rising late in a soak (open)

- **Found by** a model tester under stress: 5 to 15 MiB a minute in two soaks.
- **Probable cause.** Another model tester read the allocated bytes from mimalloc's page table in two more soaks, and found no leak. `retain_freed_memory` disables purging, so the resident size is the high-water mark of a fragmented heap. A validator's mark rose in shrinking steps (222, 99, 60 and 40 MiB) at the period of its 128 MiB log segments, each of which `compact_segment` holds in memory twice. Gateways rose without steps.

| MiB | Resident | Allocated, from minute 20 |
| --- | --- | --- |
| A validator, 55 minutes at 1,500 tx/s | 685, 900, 1,008 and 1,034 at minutes 6, 18, 36 and 54 | 188 to 192 |
| Its gateway | 499, 562, 612 and 642 | 152 to 159 |
| A validator, 46 minutes at 10,000 tx/s | 1,438 from minute 15 to the end | 297 to 313 |
| Its gateway | 916 at minute 15, and 960 at the end | 241 to 252 |

- **Not shown.** There was no control with purging, and no run of days. The allocated bytes still rose by up to 0.5 MiB a minute, which nobody has attributed.
- **Not tried.** Compacting in pieces. Purging would bring back the page faults that [it was disabled for](../speed.md).
- **Test.** None. The rise takes tens of minutes to show, and no count is known to be too high.
