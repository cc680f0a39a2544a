# Outcomes on a gateway do not wait for its executors

## Problem

On 50 machines, a gateway added 17 to 40 ms to the p99 at 100,000 tx/s. An outcome waited for the gateway's two executions and its store, on cores that also verify every signature twice.

## Design

| Where the time went | Change |
| --- | --- |
| The forwarder paused 1 ms between messages | No pause. `forwarding_pause_us` restores it |
| An outcome waited for both executors and the store | An early outcome needs a verified confirmation, and a source's receipts that the auditor's code hashes to its result |
| A request for receipts after the confirmation would add a round trip | The gateway requests the awaited subtrees when the block arrives. The source answers once it has executed it |
| A confirmation waited behind large blocks on the same connection | Receipts and confirmations have a connection without blocks |
| The source published a result from its committer thread | The driver publishes it |
| A pushed block was copied and hashed again | It is verified once |
| The threads on that path waited for cores behind signature checks | They have the urgent priority |

Notifications, `submitAndWait` and reads still wait for the gateway's own executions.

## Results

`experiments/gateway_latency.py` ran release builds of 5 validators and 10 gateways in five emulated sites, at 20,000 tx/s. They kept 20 of one machine's 32 cores busy, without IFMA. The builds also differ by other changes.

| p50 / p99 in ms, three alternating runs | Before | After |
| --- | --- | --- |
| With 2,000 reads per second on each gateway | 75 / 177, 65 / 89, 64 / 83 | 71 / 98, 67 / 93, 67 / 101 |
| Every gateway paused for 3.5 ms, 6% of the time | 66 / 88, 62 / 80, 63 / 90 | 69 / 98, 65 / 84, 72 / 118 |
| A gateway's CPU time per transaction, in µs | 65 to 69 | 69 to 70 |

**We expected a gain, and these runs show none.** A probable reason is that blocks of 200 transactions execute before their confirmation arrives, while the additional messages compete with the validators for cores.
On a host with a load average of 65, one run of dev builds at 3,000 tx/s went from 125 / 281 to 65 / 198, and its hedged transactions from 20% to 4%.

On 50 machines at 100,000 tx/s, each row is one run of 15 s, and a range spans ten load hosts:

| Load and settings | p50 in ms | p99 in ms | Hedged |
| --- | --- | --- | --- |
| National, standby copies, no early outcomes | 81 to 112 | 106 to 201, and one host missed over 1% | 1.5% |
| National, early outcomes, no standby copies | 70 to 113 | 88 to 160 | 6.7% |
| Reference, with both | 69 to 83 | 86 to 125 | 0.9% |

Early outcomes had the lower p99 on all ten hosts, by 7 to 43 ms on the nine without misses, although those runs also differ in the copies. The worst site misses the target of 95 ms.

## A gateway whose executors lag

On those machines, a gateway with stolen cores refused up to 30,000 transactions. Its forwarding limit took its own lag for a queue at the validators, and its early outcomes stopped at a lag of 64 blocks.
Now the limit counts from the latest received block, and the queue holds about 220 blocks, or at worst 900 MiB. A gateway that has forwarded over a quarter of the chain's transactions still counts its lag, because its refusals then reduce it.

One gateway had a fifth of 90,000 tx/s, and its auditor's thread was starved three times for 1 s, on a host with a load average of 44 to 60:

| Two alternating runs | Refused, of 231,010 | p99 in ms | p99 of the validator's own clients |
| --- | --- | --- | --- |
| Before | 22,909 and 31,730 | Over 4,000, counting refusals | 47 and 209 |
| After | **0 and 0** | 58 and 119 | 47 and 94 |

## Open

- A gateway that lags by over 2 s is `catching_up` and refuses transactions. A third of them were at 200,000 national tx/s.
- A gateway could collect votes itself, and so save its source's hop.
