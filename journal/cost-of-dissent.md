# What dissent and refusals cost

## Wrong votes

While 13 of 40 validators voted for wrong results at 100,000 tx/s, [the p99 was 3.7 s](final-check-five-sites.md). That entry blamed the slowest honest machine.
The run's samples show that this explains only the 250 to 300 ms of the later seconds. In the first four, every validator counted one or two re-runs, and executed about 40 or 120 more blocks than it confirmed.

A re-run started at the oldest unfinalized block, and verified every signature with both verifiers, one block at a time: about 18 ms per block without AVX-512.
Nothing was confirmed for 744 ms. A second dissenter then caused a re-run of the full blocks that had absorbed the backlog, and a gap of 1,165 ms.
The simulator hid it, because a block's re-run cost 6.4 ms at any rate.

| Option | Work for a dissent about a new block | Outcome |
| --- | --- | --- |
| Before | 40 blocks with their signatures | |
| Verify only the disputed block's signatures | 40 blocks of 3 to 6 ms | Still 120 to 250 ms |
| Also start at the disputed block | About 6 | Rejected: the difference may start in an ancestor for which the dissenter did not vote |
| **Also start above its `confirmed` ancestor** | About 12 | Chosen. A validator that differs on a confirmed block halts, and votes for no descendant |
| Track the last block on which each peer agreed | About 8 | Rejected on paper: a liar avoids it with a deep veto |
| Undo and redo the descendants without running them | 1 | Not built: both executors would need a redo log |

Other blocks' signatures need no second check, because a verifier that differs causes a veto, which names its own block.
A block that an earlier re-run has replayed needs only its signature check. A second re-run below a replayed block covers all unfinalized blocks, so ever deeper vetoes do not cost quadratic time.
The price is that a block can now run three times in all instead of twice.

| `mesa bench --local 4 --rate 40000 --seconds 8 --wallets 100000 --fault wrong-hash:1 --check skip`, 8 shared cores, alternated twice | p99 | Longest gap |
| --- | --- | --- |
| Before | 239 and 259 ms | 274 and 308 ms |
| After | 23 and 57 ms | 14 and 22 ms |

In the simulator's five sites, 13 wrong voters now give a p99 of 105 ms, against 88 without faults.

A veto of the oldest unfinalized block still stops the votes for the replay of 33 blocks, once per faulty validator and 100,000 windows.

## A validator that refuses

A full disk is `overloaded` with `retryAfterMs` 1,000. The router took every `overloaded` for the sender's own excess, reported it, and kept the validator preferred, since it answered its probes.
The benchmark then waited a second, and sent the transaction to the same validator. `Client` and the Python client did move, but slept 100 ms first, and came back after each second.

| Refusal | Now |
| --- | --- |
| `overloaded` with a retry delay of 500 ms or more | Suspends the validator and moves the sender without budget, like `catching_up`. Released validators already send that delay |
| Any other `overloaded`, for a sender with at most 1,024 pending transactions | One hedge within the budget. The validator is suspended if the copy is confirmed first. A limit of 64 left a wallet with 1,000 tx/s on a full validator |
| A retryable refusal of a call of `Client` or Python | The first three attempts that follow do not sleep |

In the model of `routing/tests.rs`, a full validator adds at most its own round trip, and a whole site with full disks 16 ms.
