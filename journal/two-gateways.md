# A second gateway reports outcomes from standby copies

## Problem

A client with two gateways submits to one, and hedges when it is late. A pause then delays every awaited outcome until the hedge, which sends all pending transactions through a second origin. Those are verified again and take a second lane's bytes.

## Design

| Option | Verdict |
| --- | --- |
| Submit to both | It doubles the signature checks at admission, and the lanes' bytes unless the origins coordinate |
| Hedge only | It remains the remedy for a transaction that its gateway has not forwarded |
| **Send a standby copy to the second gateway** | That gateway neither verifies nor forwards it, and only reports its execution. It receives every block anyway |

A copy's signature is not checked, so its report must reveal nothing about a wallet. It ends only when an entry with its id and signature executes, or after 1 s, and never with `superseded` or `expired`. One signature has at most four copies, which bounds the work per entry.

A client does not hedge a sender if the late gateway has answered a probe that followed the sender's last transaction. That gateway has forwarded them, and the standby reports them.

## Results

The setup is that of [the outcomes' measurement](gateway-latency.md#results). The host took CPU time during the third runs.

| Three runs | With standby copies: p99 in ms | Hedged | `--no-standby`: p99 in ms | Hedged |
| --- | --- | --- | --- | --- |
| Every gateway paused for 3.5 ms, 6% of the time | 98, 84, 118 | 0.7 to 1.3% | 116, 87, 171 | 1.2 to 3.8% |
| One gateway per site paused for 15 ms, 30% of the time | 83, 79, 162 | 1.1 to 2.9% | 85, 79, 172 | 2.7 to 8.0% |
| One gateway per site killed | 78, 76, 79 | | Not run | |

The copies had the lower p99 in all six pairs, three times by under 3 ms, and fewer hedged transactions. So streams send them by default. No transaction was missed when gateways were killed.

`submitAndWait`, and with it `Wallet`, only hedges.

On 50 machines with the national load at 100,000 tx/s, the copies lowered the hedged transactions from 6.7% to 1.5%, and cost a gateway about half a core. Those two runs also [differ in early outcomes](gateway-latency.md#results), so they show no gain in latency.

## The hedge burst follows a client's rate

Each router could send 8,192 copies at once. On 50 machines, 320 clients spent 2.6M in the first seconds, which scattered their nonces over the lanes, and 170,000 tx/s collapsed to 110,000.
The burst is now the busiest recent 250 ms of the router's own submissions, from 64 to 8,192. `overloaded` causes no hedge while most of the preferred nodes refuse. This was not measured on its own.
