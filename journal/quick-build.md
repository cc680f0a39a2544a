# A quick start that builds in four minutes

The release build took 12 minutes on four cores before a newcomer saw anything. It has 494 units, and no single one dominates: the longest are `mesa-rpc`, `mesa-auditor`, `aws-lc-sys` and the binary, at 3 to 4% each. S3 support is about 4%, and the benchmark and the checker 3%, so features or separate binaries could not gain a factor of three.

Each row is one run on a shared AMD EPYC machine with a load average of 40 to 60, so the latencies are only rough.

| Profile | CPU minutes of the build | The demo's confirmations, ms | Its CPU seconds |
| --- | --- | --- | --- |
| Release | 43.5 | 9 to 11 | 3 |
| `opt-level = 1` everywhere, without LTO | 22.7 | | |
| `opt-level = 0`, with only the cryptography optimized | 10.2 | 54 to 111 | 14 |
| **The same, and `opt-level = 1` for the nine crates that every block runs** | About 12 | 29 to 49 | 12 |

The unoptimized profile is flat: no function has over 3%. So the quick build stays several times slower, and `mesa --version`, the nodes and the benchmark say that it is not for production or measurements.
