# One gateway's capacity

## Setup

`LOAD_SECONDS=8 PREPARATION_SECONDS=9 experiments/gateway-capacity/measure` ran three times on an otherwise idle 32-core AMD EPYC, over loopback, with release builds of 9db51543.
One validator and one gateway had 8 cores each, and the clients 16. The state had 20M accounts, and each row had a new seed and 10 s of 100,000 tx/s, a quarter of them through the gateway.
The clients used neither tokens nor TLS, and the history was a few minutes old.

Without readers the gateway uses 3.6 to 3.8 cores, which leaves about 4.3. Its payments have a p99 of 37 to 41 ms, against 34 to 39 ms directly.

## Reads

| Target | Three runs | Payments' p99, ms | CPU | Roofline |
| --- | --- | --- | --- | --- |
| 200,000 balance reads/s at a p99 of 20 ms | 9.0, 9.0, 11.6 ms | 53, 51, 65 | 16 us per read, and 12 in a backlog | 270,000 to 350,000/s. A flood gets 293,000 to 298,000 |
| 15,000 connections that watch 1M accounts, at a p99 of 50 ms | 16, 22, 12 ms | 41, 46, 45 | 2.9 to 3.3 cores | 1.4 times this load |
| 100,000 history records/s | **17,700, 14,500, 17,500** | 40, 41, 47 | 135 to 155 us per record | 30,000/s. The target needs 43 us |
| A bank with 500,000 customers catches up at 10 times the chain | **6.8, 6.6, 6.1 times**, and then stays within a block | 39, 41, 42 | 1.5 us of wall time per receipt, on at most 4 threads | About 7 times if those threads are busy. The target needs 4.3 us of CPU per receipt |

- The watched accounts are the fee accounts of a third of the wallets, so about two thirds of all transactions are notified.
- History has no single hot spot. In a profile at 30,000 tx/s on a shared host, a record took 55 to 70 us: 22% in `pread`, 15% comparing it with the auditor's encoding, at least 10% hashing its group, and 10% in `MemoryIndex::find_ordinals`.
  A page also reads two neighboring records to prove that it is complete. Four times the read threads gained nothing on that host. On the idle one, 8 read threads used only 2.3 cores, so they may wait for the disk.
- Three gateways of 4 cores served 2.7, 2.8 and 3.0 times the balance reads of one (146,000 to 179,000/s), and 2.55, 2.48 and 3.16 times its history records. Those runs had the saturated load connection described below.

## Heavy clients

Each cell has the payments' p99 in ms. No second gateway ran, so the direct clients stand for other gateways' clients. The first two builds ran alternately.

| Heavy client | Limit per client | On its gateway | Directly on the validator |
| --- | --- | --- | --- |
| None | | 37 to 41 | 34 to 39 |
| `payment-flood` | None (c04b1145) | 588, 468, 557 | 495, 484, 507 |
| | 40,000 tx/s | **531, 199, 123** | **534, 232, 49** |
| | 10,000 tx/s | 47, 52, 48 | 39, 45, 40 |
| `many-wallets` | None (c04b1145) | 966, 1,044, 1,137 | 48, 51, 48 |
| | 40,000 tx/s | **99, 167, 168** | 48, 43, 47 |
| 1M balance reads/s on 1,000 connections | | **70, 86, 74** | 40, 38, 38 |

A gateway forwards over one connection per validator, so the validator's fair queue cannot separate its clients. That fits `many-wallets`, which delays mainly its own gateway.
`payment-flood` delays the direct clients as much, so it overloads the validator itself. The stage was not identified. Up to two transactions of a flood run were refused or timed out, perhaps because the flood's process also uses a few of the load's wallets.

| Option | Result |
| --- | --- |
| A rate per address or token, `rpc.max_client_transaction_rate` | Chosen. It pauses all of a client's connections in the fair queue. A pause per connection would give each further connection a free turn |
| A rate for the whole gateway | Not built. It must exceed the peak load, so a flood still fills the chain |
| A window of unconfirmed transactions, sized by the lowest recent latency | Not built. A site's loss looks like congestion, and nonce gaps hold the window |

**40,000 tx/s misses the isolation target, and 10,000 keeps a flooded gateway within 1.3 times, so that is the default.** We had chosen 40,000 before these runs, so that one load generator can send a site's 20,000 tx/s. A gateway cannot tell such a client from a flood.
`many-wallets` was not measured with 10,000. A client with many addresses or wallet tokens has as many limits. A flood of submissions on many connections has only unit tests.

## Failed measurements

- A run beside compilers, at a load average of 80 to 200, timed out even without readers.
- The first runs on the idle machine sent the whole load over one connection, and had a p99 of 1.5 to 7 s, directly too. One thread admits each connection's transactions, and the gateway's was saturated below 100,000 tx/s.
  The same limit applies between a gateway and each validator. The script now sends four shards.
