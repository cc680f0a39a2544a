# TLS in the nodes

## The problems

- RPC had no TLS, so each deployment needed nginx and a firewall rule, whose [limits](bugs/unfinished-handshakes-fill-nginx.md) had to match the node's.
- A node on loopback was open to requests that looked local. nginx's default `proxy_pass` rewrites `Host` to the node's own address and adds no header, so it served balances without a token.
- Every node accepted a client's token, so a listed node could read elsewhere as that client.
- SIGHUP ended a node silently, and SIGTERM ended a gateway in the middle of its calls.

## Who is open

Release 0.5.0 tried to recognize a local request by the listener's address and by its headers. No such test can work, because a TCP tunnel changes nothing. The test is deleted, and a node is private unless its configuration says `public`. Only a test network that is entirely on loopback is written that way, so a proxy in front of `mesa cluster` still publishes its demo wallets. The status page's lookups take a participant's token instead.

## Binding tokens

| The token names | |
| --- | --- |
| A TLS exporter value, or the certificate's hash | Browsers expose neither. A token for curl would not outlast its connection, or a renewal |
| A node key from the challenge | A relay passes the honest node's challenge on, and then adds its own reads. Gateways behind one name would need affinity |
| The `Host` header, as the node sees it | The node that replays the token chooses that header |
| **The host name that the client dialed** | Chosen. TLS has shown the client that its peer owns this name, and the node accepts only its own certificate's names |

The port is not part of it, because a certificate covers none. A node behind a proxy cannot know its name, so it needs `host_names`; accepting every name there would have kept the leak by default. A token without the claim stays valid everywhere, which a rolling upgrade needs. That weakens only its signer, and no node can make an upgraded client omit the claim.

## Handshakes

A socket enters the server's table only after its handshake. Until then it is in a second table of the same size, whose eviction already chooses the address with the most entries, so stalled handshakes displace only each other. Pausing `accept` at the limit was rejected: one address could then keep the kernel's backlog full.

Each poll of a handshake is a job of a low-priority pool, through the fair queue that large messages use. No runtime thread signs or exchanges keys.

nginx also refused an address's 201st request in a second. The node has no such refusal, because it already moves a flooding address to the low-priority pool. A request with a token now counts as five calls there, since its signature check would otherwise let one address take a runtime core.

## Cost

`experiments/tls_cost.py` ran one validator with `core_count=4` on a 32-core machine with load averages of 98 to 185, in the optimized development profile. The figures are the CPU time of the threads that serve connections, from six alternating pairs of runs.

| | Plain | TLS |
| --- | --- | --- |
| Per streamed transaction, at 20,000 tx/s | 2.94, 3.26, 5.23, 3.22, 3.35, 4.85 us | 2.91, 3.23, 5.12, 3.16, 3.15, 4.26 us |
| Per new connection with one request | 52 to 99 us | 0.9 to 1.3 ms |

The cost per transaction is below this machine's noise. The client's OpenSSL offered P-384 for the key exchange, whose arithmetic leads the profile; X25519 was not measured. The first three runs had a P-384 certificate and took 1.07 to 1.28 ms, and the others a P-256 one and 0.92 to 1.09 ms. So one thread completes about 1,000 handshakes a second. The pool first had a quarter of the cores. It now has half of `read_threads`, so that a gateway of 8 cores should take back 20,000 clients in about 5 s (computed).

## The drain

A gateway first fails its health checks and keeps serving, for `drain_delay_ms`. It then closes its listener, refuses new calls as `catching_up`, which is retryable, and closes each connection that holds nothing but subscriptions. Waiting for idle connections without refusing calls would never end under load. A validator still has no shutdown sequence, because its clients are gateways that resend.

## A wrong clock

The token clock now starts its monotonic estimate with the process, follows a step of any size, and takes the stored block's time as a lower bound. What remains is a clock that is already slow at the start of a node that confirms no block. Only a challenge that is bound to the process could close that, and a token for curl would then need affinity to one gateway.
