# The peer transport and block dissemination

## Problem

At 40 validators each one exchanges about 230 messages per 20 ms slot. On the target VMs a message costs about 60 us of CPU and a
thread wake-up about 50 us, while bytes are nearly free. A vote must not wait behind a 4 MiB block or a snapshot.

## Transport decisions

The alternatives here were rejected by reasoning, and not built.

| Question | Chosen | Rejected, and why |
| --- | --- | --- |
| Event loop | `mio`, with a turn that reads all sockets, takes one mailbox, then writes each socket once | A task and a channel per connection: a broadcast is 39 wake-ups, and a task cannot know that more is coming for its peer. |
| Handshakes | A separate `tokio` thread, which hands over the finished session | On the I/O threads: name resolution blocks, and a burst of handshakes would delay votes. |
| Priority | One connection, 16 KiB fragments, `TCP_NOTSENT_LOWAT` | A connection per priority: a shard and an ACK for one peer could not share a write, and an overlay would hold twice the sockets. |
| Who dials | Both ends | Only the lower id: a restarted validator would wait for half its peers' retry timers. |
| Crossed dials | The loser finishes its queue and is read until it times out | Closing it loses the first frames of a start, which are the restart requests. |
| Two processes with one key | Serve both, told apart by a random process id | "Newest wins" makes them displace each other, at a handshake each time. |

`rustls` reads at most 4 KiB per call, so the transport reads 256 KiB itself and feeds it from memory.

## Why TCP, and no peer-to-peer library

TLS comes from `rustls`, readiness from `mio`, and congestion control and retransmission from the kernel. What is written here is the framing, the priority queues and the dialing.
Neither alternative was built or measured.

| Alternative | What it would give | Why not |
| --- | --- | --- |
| QUIC (`quinn`) | Streams with priorities instead of the fragments, and a lost packet of a block would not delay a vote | It encrypts and acknowledges each datagram in user space, where TCP takes a peer's whole turn in one write. The measured cost on the target VMs is per message and wake-up, and CPU limits the top rate |
| `libp2p` or gRPC | Dialing, multiplexing and authentication | Each runs a task per connection, which the table above rejects. Pinning keys to the validator set, strict priorities and dropping a full queue's oldest frames would still be written here |

The price is head-of-line blocking: after a lost segment, that peer's votes wait for the retransmission. A quorum needs only 2/3 of the stake, so it matters when many links lose packets at once.
Measure QUIC before running on such a network.

## Dissemination, measured

`cargo run --release -p mesa-network --example loopback -- --proposals 100 --proposal-bytes B [--direct | --expansion-percent P]`:
40 transports in one process on a 32-core EPYC VM at load average 47 from other work, one run each. CPU is the mean per validator and
proposal, heartbeats included. Loopback has no bandwidth limit, and all validators compete for the same cores, so the times favor direct sending.

| Proposal | Mode | Until a quorum has it, p50 / p99 ms | CPU, ms | Writes |
| --- | --- | --- | --- | --- |
| 30 kB | direct | 1.5 / 5.6 | 0.32 | 3 |
| 30 kB | shards, 200% | 4.7 / 18 | 2.0 | 38 |
| 30 kB | shards, 150% | 3.9 / 21 | 1.7 | 38 |
| 150 kB | direct | 5.4 / 32 | 0.50 | 4 |
| 150 kB | shards, 200% | 8.5 / 80 | 2.5 | 38 |
| 150 kB | shards, 150% | 9.3 / 33 | 2.2 | 38 |
| 1.2 MB | direct | 30 / 70 | 2.2 | 15 |
| 1.2 MB | shards, 200% | 24 / 91 | 6.4 | 38 |
| 1.2 MB | shards, 150% | 14 / 86 | 5.1 | 38 |

Direct sending is cheapest in total, but it puts 39 copies on the leader's link: 5.9 MB per slot at 150 kB, or 2.3 Gbit/s. The threshold of 32 KiB
keeps that near 500 Mbit/s. In the same runs a restarted validator was connected to all 39 peers after 11 to 31 ms.

- **Wrong guess: sending the data shards first avoids most decodes.** 95 to 97% of receptions decoded anyway, which is all but the leader. It takes the first
  20 shards to be exactly the 20 data shards. Waiting for those would mean waiting for the slowest of 20 relays, to save 0.2 to 2 ms.
- **No re-encoding after a decode.** An inconsistent encoding gives validators different bytes, which a leader can achieve by equivocating
  anyway. Consensus checks the payload hash and the signature.
- **State is bounded per leader,** not in total, so a lying leader can evict only its own proposals.

## Fewer relays

On 40 real machines dissemination took about 11 ms at 50,000 tx/s, and half of the coding thread's time was page faults. The codec's source showed a second cost: it pads the
recovery shards to a power of two and then the total, so 20 + 19 shards need a 64-point transform where 16 + 16 need 32 points.

The same benchmark with `--proposals 60 --relay-count R`, three alternating rounds at load average 110 to 120. The load changed between rounds, so compare within a position.

| Version | 150 kB: p50 ms | CPU ms | 800 kB: p50 ms | CPU ms |
| --- | --- | --- | --- | --- |
| 39 relays, new buffers for each call | 27, 19, 7.5 | 2.3-2.6 | 43, 43, 19 | 4.7-5.0 |
| 39 relays, reused buffers | 25, 19, 7.1 | 2.3-2.5 | 51, 39, 18 | 4.6-4.8 |
| **32 relays** | 18, 16, 5.0 | 1.8-1.9 | 43, 32, 13 | 3.5-3.8 |
| 16 relays | 14, 12, 3.8 | 1.4-1.5 | 27, 22, 11 | 3.1-3.3 |

Reusing the buffers gains nothing measurable here, where page faults are cheap. 32 is the default because 19 shards still arrive with 13 faulty relays. 16 is faster on loopback, but
9 silent relays defeat it, and each relay sends twice the bytes, which loopback does not charge for.
