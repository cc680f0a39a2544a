# The prefaulted heap

On a busy host, the first seconds of a load took up to 8 s, because a fresh page stalls its thread until the host has mapped it.
The heap was prefaulted with 80 bytes per account, but a load's buffers need about 650 MiB whatever the state's size.

`mesa bench --local 4 --rate 25000 --seconds 4 --accounts 1000000`, optimized dev build before lanes, three alternated runs on a 32-core VM with a load average of about 90:

| Prefault | Resident MiB when idle | Growth under load | p99 in ms |
| --- | --- | --- | --- |
| 80 bytes per account | 350 | 760, 600, 700 | 1,671, 803, 1,767 |
| 130 bytes per account | 380 | 530, 700, 490 | 925, 3,561, 299 |
| **80 bytes per account, and 80 MiB per core up to 8** | 1,020 | 36, 55, 39 | 136, 278, 40 |

One validator with 20M accounts, overloaded with 150,000 tx/s for 8 s, one run each:

| Prefault | Resident MiB when idle | Growth under load |
| --- | --- | --- |
| 80 bytes per account | 5,058 | 679 |
| 130 bytes per account | 6,065 | 41 |
| **80 bytes per account, and 80 MiB per core up to 8** | 5,743 | 30 |

130 bytes per account does nothing for a small state, and leaves no slack below 6 GiB for a large one. The added part is capped at 768 bytes per account, so a demo stays small.
Memory at 500,000 tx/s was not measured.

About 16,000 faults of 4 KiB remain in the first seconds. `perf` puts them in the auditor's signature checks, half of them in `decode_points`, which suggests that its key cache is mapped on first use.
