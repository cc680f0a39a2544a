# The history check of 0.5.0

A model tester ran the release build of cfc47a0d under kills, pauses, partitions and restarts, on one loaded machine. Later commits changed only the commands and the libraries.

Each run had 4 to 10 validators, gateways, an archive, a history store and a retention of 600 blocks. Twelve were private, with node tokens of 4 s. Four started on 0.4.0 and activated rules version 6.

| Checker | Runs | Faults | Events | Violations |
| --- | --- | --- | --- | --- |
| `experiments/history-check` | 8 | 310 | 1,373,049 | 7 |
| An independent one, adapted to version 6 and the masked state | 5 | 247 | 917,261 | 0 |

No data was lost and no answer about the ledger was wrong, in 134,370 blocks.

- Five violations are refusals of valid tokens by a node that had started with [a wrong clock](bugs/wrong-clock-judges-tokens.md). A separate probe of short tokens found the step back that is described there.
- In two, the tester's shell had sent SIGHUP to a paused validator. Both seeds pass in a process group of their own.

Not covered: successors, S3, lying validators, the overlay, and wrong clocks on gateways or archives.
