# Finalized reads beside the reference load

The target is 20,000 finalized balance reads a second on each of 40 validators beside 50,000 tx/s, with read p99 at most 15 ms and write p99 within 10%.
Release 0.1.0 gave read p50 31 and p99 83, and raised write p99 from 65 to 94. Times are in milliseconds.

"40 machines" is the setup of [speed.md](speed.md) with `--read-rate 20000`, one run per row of 8 or 9 s after the warm-up. "Local" is a 32-core VM that other
work kept at a load average of 30 to 60, so only its CPU figures and best runs mean much. "Simulated" is the simulator with 40 validators that all read, 16 ms slots, a round
trip of 3 to 6 ms and messages that cost nothing. Its latencies leave out the client's hops, and its packets leave out shards.

## The server ran one round at a time

The core could overlap rounds, but the RPC server began a round only when the previous one had ended, so a read waited for one and a half. It also parsed each read twice
and gave it a task, a timer and a channel. Now the reads that arrive together on a WebSocket share one barrier and are answered on the connection's task, and rounds overlap.
The bench had a future and a timer per read, counted the warm-up and did not report its lag for reads; it now pipelines them.

Local, `mesa bench --local 4 --rate 1000 --seconds 11 --warmup-seconds 2 --read-rate 20000`, three alternating runs. The old bench's percentiles include the warm-up.

| Build | Read p50 | Read p99 | RPC threads, % of a core | Bench per validator, % of a core |
| --- | --- | --- | --- | --- |
| 0.1.0 | 8.2, 7.9, 7.3 | 34, 29, 14 | 42 to 43 | 29 to 32 |
| Batches and overlapping rounds | 5.5, 5.5, 5.3 | 10.6, 10.4, 9.9 | 21 to 23 | 19 to 20 |

The two changes were not measured apart. On 40 machines the RPC threads rise from about 7% to 20 or 22% of a core with the reads, which is 7 us per read with its share of wake-ups
and system calls. A client machine is 70% idle at 200,000 reads a second, and its lag is 1.4 at p99.

## More rounds made the reads no faster

With that fixed, the new stages of `mesa_stage_seconds` showed that the round itself is the cost. 40 machines, stage medians:

| Interval between broadcasts | `read_queue` | `read_round` | `read_root` (p99) | Read p50 / p99 | Write p50 | `until_confirmed` |
| --- | --- | --- | --- | --- | --- | --- |
| No reads | | | | | 38 | 14 |
| 7 | 4.5 | 14 | 0 (1.5) | 21 / 59 | 46 | 17 |
| 4, as in 0.1.0 | 2.9 | 14 | 0 (4.5) | 20 / 87 | 49 | 17 |
| 2.5 | 1.5 | 14 | 0 (4.5) | 24 / 67 | 59 | 22 |

Each run had a machine with 16 to 42% steal time, and write p99 was 92 to 224, so the medians are the evidence. **Wrong guess:** the simulator promised a p99 of 8 at a 2 ms
interval. On the machines every broadcast is 1,560 messages through the tunnel, and they queue: what a shorter interval saves in waiting is lost in transit, and ACKs and votes wait in the same queues.

So while many validators read, rounds now ride on the ACK and the vote, and a broadcast of their own waits 300 us per validator (`shared_read_interval_us`). A few readers still get immediate replies.

| Simulated option | Packets per validator and second | p50 / p99 |
| --- | --- | --- |
| No reads | 4,916 | |
| 0.1.0: every 4 ms, and three immediate replies per interval | 12,990 | 8.5 / 11.1 |
| No immediate replies while many read (kept) | 12,245 | 8.6 / 11.2 |
| The same every 2, 3, 5 and 7 ms | 21,734; 15,461; 10,279; 7,848 | 6.8 / 8.1; 7.7 / 9.6; 9.6 / 12.9; 11.0 / 15.5 |
| Every 4 ms, but wait 2 ms more for an ACK or vote that awaits its fsync (kept) | 11,028 | 8.9 / 11.7 |
| The same every 12 ms (**the default** for 40) | 5,027 | 14.6 / 21.4 |
| Every reply at once, requests every 4 or 8 ms | 23,811; 14,340 | 6.6 / 9.2; 7.8 / 12.6 |

The trade-off is real: where messages are cheap, `shared_read_interval_us=4000` shortens a read's wait by 40%. The default favors writes, which are the main job.

## Result: both targets are missed

40 machines, on a later build whose writes were faster for other reasons, so the rows compare only with each other. No read was missed.

| Setting | `read_queue` p50 | `read_round` p50 / p99 | Read p50 / p99 | Write p50 / p99 | CPU per transaction, us |
| --- | --- | --- | --- | --- | --- |
| No reads | | | | 32 / 56 | 32.3 |
| Defaults | 5.7 | 14 / 27 | 20 / 52 | 36 / 71 | 36.2 |
| Defaults, and clients send every 2 ms instead of 1 | 5.7 | 14 / 27 | 20 / 44 | 35 / 65 | 36.2 |
| `shared_read_interval_us=7000` and `forward_interval_ms=5` | 4.5 | 11 / 22 | 18 / 42 | 38 / 68 | 36.8 |

Stage percentiles are the upper bounds of buckets that are 25% apart. The last three rows differ by about as much as single runs do, so 7 ms may be as good a default as 12.
We kept the one that adds no messages, because 7 ms cost 8 ms of write p50 on the busier machines of the first table.

On a median machine the barrier takes a mean of 14.6 from the first read of a batch, of which the round is 10.8: the request's transit, the wait for each peer's next broadcast, and the
27th reply's transit. The rest of the client's 20 is its send interval, two hops and the RPC threads. `read_root` is under 0.25 at p99. On the slowest machine, which had 22% steal time, the barrier's mean is 26.
That machine serves 2.5% of the reads, so we attribute the p99 to it.

**What bounds it.** The fastest machine's mean round was 7.6 at best, and the client's round trip and send interval add at least 3.5. So about 11 is the floor there without any wait for a round, and the
rounds that would remove that wait congest the network. A p99 of 15 needs cheaper messages. Four validators on loopback reach 10.

We attribute the remaining cost to writes to the clients' traffic, 1,000 frames a second into each validator, and to 0.2 cores of CPU; halving the frames recovered 6 of the 15 ms in one run.

## With collectors

[Collectors](collectors.md) came later and left fewer broadcasts to ride on, so reads now add about one per slot: 105 messages per block instead of 67. Single runs of 10 s on the same 40 machines:

| `shared_read_interval_us` | Read p50 / p99 | Write p50 / p99 |
| --- | --- | --- |
| 12,000 (the default) | 25 / 40 | 38 / 57 |
| 7,000 | 22 / 45 | 43 / 68 |
| 4,000 | 18 / 43 | 46 / 70 |

A shorter interval lowers only the reads' median and slows writes, so the default stays.

## Smaller changes

- **Finalizing a root before the confirmed block is executed** (`finalizes_early`). A read waits for the roots that peers voted for. A validator finalized such a root only after executing the
  voted block, 32 blocks above it, and that stage has a p99 of 21. Simulated, it gains nothing while executors are equally fast (p99 11.12 either way at a 4 ms interval),
  and lowers p99 from 26.3 to 23.5 at the default interval when four validators' executors stall for 40 ms in every 100. It was not measured alone on 40 machines.
  A finalized proof may now need a confirmation whose block is not stored yet, so the store looks it up by its root. The simulator now checks that a confirmation's root covers every
  finalized block; finalizing one block too many fails 49 of 100 seeds, and the real code passes 20,000, and 100 with 40 validators.
- **Frames that cannot complete a round do not wake the consensus thread.** Local, 20 validators that all read every 4 ms, the least disturbed of three pairs: 2,342 runs of the thread a second before
  and 1,409 after, and 12.7% of a core before and 10.8% after. The second build also sent fewer frames, by the two kept options above.
- **A ready round bypasses the committer's queue** when the store already has every finalized block. Not measured alone.

## Not built

- **Asking only a little more than a quorum.** It saves under a quarter of the messages, and needs nearly all of those peers to be prompt. Riding on ACKs and votes saves all of them.
- **Riding on the shard relay too.** It leaves at about the same time as the previous block's vote, so it would shorten few waits.
- **A hub** that collects nonces and returns signed roots: linear in messages, but four hops instead of two, a signature per round, a new wire format and a fallback for a faulty hub. We estimate a p50 of 16 at the client.
- **Leases** would remove the round, but make freshness depend on clocks.

The keys `shared_read_interval_us` and `finalizes_early` existed for these comparisons, until commit cac4a66. Their defaults are now constants.

## With lanes

40 machines gave a read p50 of 28 and a p99 of 48. The mean barrier took 19 to 22: `read_queue` 8, `read_round` 14 to 16, and `read_root` under 0.1.
So the finalized height does not delay a read. The time beyond the hops is the two waits for a broadcast, of up to 12 each, one for the request and one for the replies.

Each validator writes a batch of its lane to every peer about every 8 ms. While read messages wait, the mempool now passes that frame through the consensus thread, which queues them with it.
With idle lanes nothing changes. The simulated p99 of 20 validators is 21.8 with busy lanes, against 26.8 with idle ones.

Queuing the read messages as deferred broadcasts would avoid the extra thread, but they would be built on a timer, and so be older when the batch leaves. That was not built.

## An extra broadcast between two batches

On 40 machines with 20,000 reads/s each, two alternated pairs of 6 s compared read messages that leave only with lane batches against one more broadcast 4 ms after each batch. In the first pair one validator was still catching up.
In the second, the extra broadcast lowered the read p50 from 22 to 18 ms, but raised the read p99 from 40 to 43 and the write p50 / p99 from 34 / 55 to 38 / 73. It was removed; commit `b420a6a` has it.
