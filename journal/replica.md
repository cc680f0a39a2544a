# One replica for the validator and the simulator

## The problem

On 40 machines, one validator that sent 150 ms late raised everyone's p99 from 52 to 216 ms. One false vetoer multiplied execution by 16, and one invalid proof took 3 ms
of the consensus thread. No seed had shown any of it. The outputs of consensus were interpreted in four places besides the model checker, and the copies differed:

| | Validator | Simulator |
| --- | --- | --- |
| Veto, tie-break, halt | Guard events through a stateful translator without a test | Hand-made inputs |
| Mesh traffic | Encoded, sharded, bounded per peer | Shared pointers that arrived after two delays |
| Finalized reads | Answered from a store behind a queue | Answered by the core |
| Snapshot | After a replay sample, at a lag of 500 | At once, at a lag of 200 |
| A message, a re-run | 57 us to 3 ms, 6.4 ms per block | Free, 5 ms at any depth |

The overlay had a second simulator of 530 lines, which did charge CPU time.

## Options

| Option | Result |
| --- | --- |
| One `Replica` that takes frames and returns frames, as in TigerBeetle | Not built. Decoding, payload hashing, erasure coding and the overlay would move onto the consensus thread |
| Traits for the disk, the network and the guard, with the threads generic over them | Not built. A seed would need a deterministic scheduler for real threads |
| **Separate values without I/O, one per thread, that return commands** | Kept. The threads and queues stay as they were |

Results lived in a map behind a mutex, which the guard, consensus and the receipt exchange shared. Now the replica owns them, and the exchange gets each one as an event.

The hot path pays one `Vec` per frame and one wake-up of `receipts` per block. Four validators on loopback, the commit before against the commit after, dev profile, alternating, on a
32-core VM that other work held at load average 76 to 167 (`perf record -F 2000 mesa bench --local 4 --rate 5000 --seconds 5 --tuning core_count=2`):

| | Before | After |
| --- | --- | --- |
| CPU per transaction, us | 149, 156, 148, 162 | 142, 160, 126, 146 |
| `consensus`, ms | 1,612, 1,887, 1,894, 1,842 | 1,795, 1,885, 1,620, 1,822 |
| `net-io`, ms | 1,761, 2,167, 2,065, 2,131 | 1,938, 2,200, 1,503, 1,879 |
| `receipts`, ms | under 80 | 133 to 178 |

Six earlier pairs with all cores and reads, at load average 130 to 170, each had the new build 1 to 31% higher in CPU per transaction. In the three of them that were profiled, the changed threads
differed as little as here. The noise is larger than any effect, so this shows no regression above about 10%, and not more than that.

## The costs

| Cost | Source |
| --- | --- |
| 57 us per signature; 47 + 10 us per signer of an aggregate | The real core refused an invalid proposal in 57 us, and an invalid aggregate of 40 in 447 us |
| 27 us per frame at each end | `net-io` took 40% of a core for 7,300 frames sent and as many received ([collectors](collectors.md)). The machines' tunnel is left out |
| 0 to 6 ms per block | Kept from before. The real guard takes 1.6 to 4.2 ms per block of 800 |
| 6.4 ms per re-run block | 30 blocks of 800 took 188 to 199 ms in the real guard |
| 1 ns per byte, 0.3 ms per commit | Assumed |
| Three validators per core | The overlay's model ([overlay](overlay.md)) |

Without faults, 40 validators give p50 27 and p99 37 ms; the machines give 35 and 52, with client hops. `mesa-simulator measure 300` replaces the overlay's `simulate` example. It gives
69 / 74 ms and 17.1 frames per slot, where that gave 66 / 70 and 17.6.

A thread's work is handled when it starts, and its effects are polled when it is paid for, as in the validator's driver. A frame that finds its thread idle costs one event. The first version decoded
shards in every process; one decoder now serves all. A virtual second of 40 validators takes about a second of CPU, with a flat profile.

## What it found

**Sharded blocks stopped a network with unequal stakes for good.** Three of the first 3,000 seeds failed. In seed 639, four of ten validators held a quorum and the others were down. The code
tolerated a third of the validators by number, so no block decoded, and nobody repaired a block that only its leader had acked. The old simulator delivered every block whole.

| Fix | |
| --- | --- |
| Send whole blocks when few relays are connected | Not enough: faulty relays can stay connected |
| Give each relay shards in proportion to its stake | The cheapest in bytes, but a new wire format. Not built |
| **Tolerate the most peers that fit in a third of the stake; send whole blocks beyond 400% expansion** | Kept. Equal stakes are unchanged. Very unequal ones cost the leader its upload |

Seed 1810 passed with the same fix. In seed 1097 a validator with two faulty peers of three stayed 120 blocks behind for 60 s.

**The chain runs 5% fast.** 150 slots hold 158 blocks. The next leader gets a whole copy of the last block in one hop, but subtracts the usual two. [Fixed since](slow-validators.md#wrong-guesses-and-surprises).

**The height check in `release_reads` is needed.** With it deleted from the source, 158 of 400 seeds serve a stale read. The test gets the same effect from a store that claims every height,
so the shipped code has no switch.

**Latency by behavior.** `mesa-simulator latency --seconds 6 [--faulty 13]`, p99 / longest in ms. "Before" is the same simulator with the consensus rules of the first release,
and a guard that re-runs each block at most once. Six seconds include the start and the time until leaders are demoted, so longer runs are lower.

| Behavior | One, before | One | Thirteen |
| --- | --- | --- | --- |
| None, false replies, wrong results, withheld shards or certificates | 37 / 38 | 37 / 39 | 38 / 39 |
| Equivocation | 502 / 553 | 37 / 58 | 71 / 89 |
| Three chains per window | 499 / 554 | 67 / 98 | 277 / 336 |
| Withheld blocks | 190 / 256 | 69 / 158 | 261 / 332 |
| Slow leader, 175 ms | 180 / 202 | 53 / 82 | 279 / 338 |
| No proposals | 221 / 251 | 50 / 82 | 269 / 322 |
| Empty blocks | 68 / 88 | 78 / 97 | 260 / 282 |
| Deep vetoes with the correct result | 187 / 195 | 37 / 39 | 37 / 39 |
| A deep veto with a wrong result | | 158 / 190 | 157 / 187 |
| Invalid proofs | | 37 / 38 | 251 / 306 |
| 200 invalid shard headers per shard | 228 / 250 | 55 / 87 | 757 / 1,000 |

Thirteen validators with all behaviors among them give p99 177 ms over an epoch, which misses the goal of 150. Between the first 5 s and the epoch's end the longest latency is 41 ms.
A wrong veto still costs one re-run of all unfinalized blocks per epoch. The last row's flood fills the simulated I/O threads by its frame count alone: they serve frames in order of arrival at a fixed cost,
which overstates what a batch of small frames costs. The transport has no limit on a peer's frame rate, and that has not been measured on real sockets.

## The shard channel

An honest relay sends only what it has verified, so an invalid signature or Merkle proof proves its sender faulty, and muting it for a second is safe. One case needed care: a known header with
another signature was verified every time, and a leader can make any number of valid ones. It is now verified only before it is relayed, because relaying a bad one would get us muted.

A leader could have 8 shards of 524 kB relayed per window, 160 MB per validator at 40. One version per slot and a limit from `max_block_bytes` make it 65 MB at 4 MiB blocks, against 40 MB for full honest
blocks. Refusing early windows was considered; it moves the bytes in time without reducing them.

## Tests that changed with the model

| Test | Change |
| --- | --- |
| Blocks per 150 slots | Keeps 147 to 153 without the whole copy. A second test allowed 160 with it, until the transit estimate was fixed |
| Frames per second with reads | The same limits at 25% more slots a second, without relayed shards, which did not exist |
| A stale disk is detected in 10 ms | Verification is free there, since replaying the log now takes time. A second test pays for it, and requires that the validator is never active before |
| Overload is refused | It depended on four wallets choosing one validator. Wallets now hold 1,024 transactions instead of 600, so any two overfill an outbox |

**Wrong guess:** a forging signer accepted any aggregate, as in the overlay's simulator. Combined with another behavior it accepted a certificate for slot 2^62 and panicked, which looked like a remote crash.
It was in the faulty process only.
