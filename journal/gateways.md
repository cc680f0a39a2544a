# Gateways

A validator accepts 512 connections, and 5,000 idle subscriptions raised its payments' p99 from 19 ms to 9.4 s. Clients needed a node that does not vote.
The archive already verified and served the chain, so the gateway is the same node with another configuration. The target was a p99 within 10 ms of a direct submission.

## Where an outcome comes from

| Option | Result |
| --- | --- |
| Relay the validator's report | Not built. One validator could forge an outcome, and a read after it could miss the payment |
| Poll `getRawBlocks` every 10 ms like an archive, and then execute | 19 ms at p99. It remains for catch-ups and for validators of earlier releases |
| Have confirmed blocks pushed, and then execute | 10 ms, half of it signature checks and execution |
| **Have each block pushed when its execution starts, and its confirmation later** | 3 ms. The gateway has its own result when the confirmation arrives |

Four gateways with one variant each, selected by a temporary patch, ran in one `mesa cluster --tuning core_count=4`. Five shards of one `mesa bench` run used them and the validators at the same time, so that a stall hit all alike.
The host was a shared VM, with 14 cores for the optimized dev build, 100,000 wallets and no network delay. Cells are p50 / p99 in ms over 8 s.

| Validators, tx/s | Direct | Polling | Push | **Early execution** | The same, without the forwarder's 1 ms batching |
| --- | --- | --- | --- | --- | --- |
| 1, 20,000 | 13.5 / 21.5 | 28.2 / 40.4 | 21.6 / 32.2 | 16.4 / 25.3 | 15.0 / 24.4 |
| 1, 20,000 | 13.3 / 21.8 | 28.0 / 40.8 | 21.5 / 32.2 | 16.1 / 24.7 | 15.1 / 23.6 |
| 1, 20,000, with a stall | 14.6 / 130 | 29.9 / 154 | 22.9 / 151 | 17.6 / 132 | 16.4 / 130 |
| 4, 5,000 | 12.0 / 18.7 | 21.6 / 32.0 | 15.5 / 23.1 | 13.0 / 20.2 | 12.6 / 19.9 |
| 4, 20,000 | 16.2 / 27.0 | | | 18.6 / 31.0 | |

The batching costs 1 ms and stays. The benchmark sends batches already, but independent wallets would cause one message per transaction, at about 60 us of a validator's CPU time each.
At 100,000 tx/s this host was saturated. Three runs with one validator had a p99 of 116, 211 and 2,150 ms directly, and 122, 261 and 3,402 ms through the gateway.

## On 40 machines

40 validators and 5 gateways of 8 cores ran in five emulated sites (`docs/sites.json`) at 100,000 tx/s. The run through gateways was between two direct ones. No transaction was missed.

| Site | Direct, before | Through gateways | Direct, after | Blocks that the gateway published over 8 ms after their confirmation |
| --- | --- | --- | --- | --- |
| 0 | 61 / 84 | 92 / 178 | 67 / 98 | 933 of 4,310 |
| 1 | 63 / 86 | 80 / 114 | 70 / 96 | 9 |
| 2 | 65 / 89 | 71 / 108 | 73 / 102 | 0 |
| 3 | 75 / 99 | 78 / 119 | 80 / 107 | 11 |
| 4 | 72 / 95 | 87 / 113 | 80 / 109 | 10 |

This misses the target. The first guess was that the gateway's signature checks were late, because it does not divide them as validators do. The last column refutes that in four sites.

- Gateway 0 probably had a starved host: it took twice as long to load the snapshot, and used no more CPU time than the others. Its clients sent 79% of their transactions to other sites. A site therefore needs two gateways.
- The medians of sites 1 and 4 rose by 11 to 14 ms, and those of sites 2 and 3 by 2 ms at most. That fits a bug in the selection of sources. A validator was subscribed after eight consecutive samples above the gateway's tip.
  But the first sample of a height advanced the tip, so eight equally near validators reset each other's counts, and a source up to one block (10 ms) slower was kept. Samples are now compared with the subscriptions' height.
  A unit test has that case, but the run was not repeated, and its logs do not name the sources.
- Gateways 2 and 3 hedged 4 to 5% of their transactions, against 1% of direct clients, and each preferred a single validator at the end. The cause is not known.

## Faults and heavy clients on one host

These runs preceded that fix, and shared 14 cores with other work at a load average of 80 to 115. Gateways add processes, so their latencies also include more contention.

| Run | Result |
| --- | --- |
| `--local 5 --sites docs/sites.json --rate 1000`, alternating with `--gateways 5` | p50 / p99 of 78 / 111, 68 / 94 and 74 / 109 ms directly; 102 / 148, 88 / 129 and 106 / 174 ms through gateways |
| `--local 10 --gateways 5` in those sites at 3,000 tx/s, with `site-loss:0`, `kill:2` or `pause:3000@2` | No refusal, timeout or violation. The longest gaps were 145, 57 and 94 ms, and the p99 174, 170 and 311 ms, against 181, 93 and 128 ms directly |
| `--local 1 --gateways 2 --rate 4000 --subscriptions 5000` | A p99 of 50 ms on both gateways, and notifications within 15 ms |
| The same load with the heavy client `proofs-and-history` or `large-batches` | 50 to 58 ms on both |
| With `payment-flood` | 215 ms on its gateway, and 380 ms on the other |
| With `nonce-gap` | 376 and 392 ms |

Each heavy client ran once, without a direct control. Both gateways suffered from the floods, which points to the only validator or to the host.

## Other decisions

- **Two subscriptions, and samples from all other sources.** A whole feed is 15 MB/s. Samples show a faster source without a timeout, so a dead site costs about five blocks.
- **An early block comes with its unconfirmed ancestors.** At first it came alone. Between sites, a block arrives before its parent's confirmation, so one skipped block would have ended early execution for good.
- **No block log.** A restart loads the last snapshot and fetches the rest, so no fsync precedes an outcome.
- **A validator's reports are checked.** At first, a refusal went to the client, and a reported outcome ended the forwarding. One validator could thus block all wallets that were assigned to it.
- **Height requests and transactions go to the validators, even from a gateway that follows another.** A signed height covers one nonce, so relaying would save no request. A finalized read thus takes a round trip to 1/3 of the stake, plus their quorum round.

## Capacity

The gateways above took 55 to 66 s of CPU time for 2M transactions, including their start and 23 idle seconds. So following 100,000 tx/s takes at most 3.3 of 8 cores.
