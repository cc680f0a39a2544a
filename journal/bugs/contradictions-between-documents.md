# Documents contradicted each other

**Found by** a model that listed the promises from the documents alone. Where a fix could make the stronger statement true, that fix has its own file.

| Statements | Settled by |
| --- | --- |
| `superseded` and `expired` are final, but one validator can falsify them | The clients prove them before they sign again. The promise names whom a bare status trusts |
| Lookups are exact, but a null is unreliable, also after a restore | A restored chain answers `history_unavailable`. A null is exact unless the index has a bug, which `guard.md` lists |
| Fills are complete, but not before rules version 3 | The list ends with `history_unavailable` |
| Only unseen blocks are lost, but so can be acked ones of a lying leader | No fix exists: with 1/3 of the ACKs lost, two blocks of one slot can have the same surviving evidence. The promise says so |
| Never restore `data/`, but restore a damaged file | Only the signer state, in the newest log segment, must never be restored |
| No wrong result is voted for, but 26 such votes are possible | No wrong result has a quorum. The promise names `clear-halt` |
| A change never halts the network, but late joiners do | The commands refuse such a change |
| A scheduler bug does not halt, but differing executors do | Only a difference from the serial tie-break halts |
| Orders are cancelled at the scheduled slot, or after its block | Rules version 4 |
| Version 2 activates by itself, or by approval | By approval from 0.3.0 on |
| Lost disks count by number, or by stake | By stake |
| A damaged `genesis.snapshot` is refused, or only a wrong or truncated one | The latter; other damage fails the reads that need it |
| Block times never change, but `772eec4` shifted them | That release defined them, and no later one has changed one |

The promise that only an exit runs without its required fee had been dropped from `docs/promises.md`. The check `invalid_transactions` still tested it, and it is restored.
