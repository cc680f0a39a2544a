# How a validator process joins and leaves

[validator-changes.md](validator-changes.md) has the rule. The process assumed one set in its TLS verifier, its address list, its per-peer queues and every check of a confirmation.

## Learning the sets

A joining validator knows neither its id nor its peers' keys, and every genesis validator may be gone.

| Option | Result |
| --- | --- |
| Set proofs on the Sync channel | Not built. A connection needs both ids, which is what the proofs supply |
| `getSetProofs` over RPC | Not built. RPC listens on loopback by default, so every operator would need a proxy |
| A query on the peer port, for known keys only | Built first. A later set reuses a removed validator's id, so one that slept through its removal could never learn of it |
| **The same query for any key**, selected by ALPN | Chosen. The proofs are public and verify from the genesis. The key is now checked after the TLS handshake and before any other byte |

A running network sends no query. A validator asks only without stake at its start, with a snapshot of an unknown set, or after 5 window timeouts without a block.

## Leaving

Handing the outbox to a peer would need a new message and new limits, and the clients' connections end anyway. A removed validator instead refuses transactions for its last 128 slots, so its outbox drains while it is a member.
The refusal reuses the code `catching_up`, because released clients fail over on it and cannot decode a new one.

## Mistakes

- The benchmark first used the minimum delay of 128 windows. Its fourth joiner replayed 3,400 blocks in 7 s from four peers, became ready at the boundary, and was demoted. The delay now grows with the chain's age and the state.
- Evidence files are named by id, so the next holder of a removed offender's id would have been listed as equivocating. They are renamed when the id's key changes.
- The mempool kept the old minimum fee. Raising the fee hid that, and after lowering it every transaction expired. The test lowers it.

## Measurements

`mesa bench --local N --fault replace-validator:N`, development profile, one shared 32-core machine, every run listed. No run had a violation.
The latency follows the machine's load average, so only dedicated hosts can show whether p99 stays under 150 ms.

| Validators | tx/s | Other fault | Load average | p50 / p99, ms |
| --- | --- | --- | --- | --- |
| 4 | 1,000 | | 34 | 15 / 762 |
| 4 | 1,000 | | 31 | 12 / 39 |
| 10 | 5,000 | `kill:2` | 341 | 869 / timeouts |
| 10, on tmpfs | 3,000 | `kill:2` | 199 | 397 / 2,466 |
| 10 | 5,000 | `kill:2` | 61 | 22 / 154 |
| 66, of which 8 replaced, on tmpfs | 200 | | 450 | 535 / 1,731 |
| 4 | 50,000 | `kill:1` | 452 | timeouts |
| 4 | 2,000 | `wipe:1` and `power-loss` at a boundary | 116 | 27 / 7,004 |
| 4 | 50,000 | `kill:1` | 33 | 21 / 2,279, from the first 9 s |
| 4 | 50,000 | `kill:1` | 22 | 17 / 34 |
| 10 | 10,000 | `kill:2` | 176 | 7516 / 10,002 |

In alternating 16 s runs of 4 validators at 50,000 tx/s, without the history check, p99 was 70 and 24 ms without a change, and 31 and 25 ms while one validator joined.
