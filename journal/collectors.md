# Sending ACKs and votes through collectors

## Problem

On 40 machines the network stack took the same CPU at 50,000 tx/s as at 220,000, although the bytes differed by four times. Percent of one core on a median machine:

| Load | The host's network agent | Tunnel | Kernel workers | `net-io` | `consensus` | Sum |
| --- | --- | --- | --- | --- | --- | --- |
| 50,000 tx/s | 58 | 50 | 33 | 40 | 13 | 194 |
| 220,000 tx/s | 60 | 50 | 30 | 39 | 11 | 190 |

A validator sent 7,300 frames a second: 4,800 ACKs and votes, 1,950 shards and 470 forwarded batches. That is about 270 us per frame sent, with its receipt.
The tunnel has one thread, so the frames also queued: a request and its reply took 9 ms at 50,000 tx/s and 21 ms at 250,000, on a network whose idle round trip is 3.

**Wrong guess:** we had budgeted 60 us per message, and had tried to save bytes. A 1.5x expansion changed nothing at 270,000 tx/s (p99 173 against 179). The first profile hid
the cost, because it listed only the validator's threads and the tunnel.

## Options

| Option | Result |
| --- | --- |
| 16 relays instead of 32 | Saves 13% of the frames. No gain at 50,000 tx/s, and at 250,000 p50 rose from 116 to 166, because each relay's burst doubles. It also tolerates only 5 faulty relays |
| Longer slots | See [speed.md](speed.md#slot-length) |
| Two I/O threads instead of four | 189 against 179 ms at 270,000 tx/s |
| Holding an ACK until the next vote or shard leaves | Not built. By arithmetic it saves 15 of 117 frames per slot for 8 ms of delay |
| Not voting once the confirmation is known | Not built. It saves about a quarter of the votes, but a liar that shows its vote to the slow validators alone silences them |
| Collectors for every slot, with a timer that falls back to broadcast | Not built. A fast validator waits 40 to 80 ms for a quorum under load, so the timer is either too slow or fires needlessly |
| **Collectors, except in a window's last slot** | Chosen. The last slot is the fallback, so there is no timer. It also keeps the all-to-all ACK from which W4 and R2 learn about peers |

## Result

The same machines, one run of 10 to 15 s each after the same restart, in ms:

| Load | Broadcast, p50 / p99 | Collectors, p50 / p99 |
| --- | --- | --- |
| 50,000 tx/s | 36 / 57 | 34 / 49 |
| 270,000 tx/s | 93 / 176 | 74 / 152 |
| 50,000 tx/s over three sites | 68 / 102 | 69 / 89 |

At 50,000 tx/s the sum in the first table fell from 200 to 151. That is less than the 40% of frames saved, because frames that queue share a wake-up.

**Wrong guess:** we first enabled collectors only for blocks above 256 KiB, expecting the extra hop to hurt at the reference load. It did not: a burst of 39 sends takes longer in the tunnel
than a hop does. The threshold was removed. Over three sites the hop is free only because each site has a collector.

## What it costs

- Finalized reads ride on broadcasts, of which there are now fewer. Their p50 rose from 20 to 25, and their p99 fell from 52 to 40.
- A vote for another result reaches only three validators. Its signer halts when it sees the confirmation, and then broadcasts the vote. Without that step the simulator's
  test `dissent_that_only_collectors_received_reaches_every_validator` fails. A review found that this was not enough: the dissenter's vote on the window's last slot
  could arrive first, and peers would re-run only that block. A broadcast vote now carries the earlier unconfirmed ones in its frame.
