# Clients on real networks

The three libraries were tested on loopback. Behind a rate-limited link, a NAT router and nginx, each fault below appeared in at least two of them. Figures are from one validator on a shared machine with a load average of 35 to 75.

## A timeout covered a whole response

At 4 Mbit/s, a history page of 4 MB never arrived, and each retry asked for it again.

| Option | Result |
| --- | --- |
| Shorter pages after a timeout | Rust had that for history. It needs code per method, costs a timeout first, and cannot divide a block's notification |
| Restart the timeout at every byte | One byte a second, or any other traffic on the socket, would hide a withheld response for ever |
| **Exclude the time between the first and last bytes of messages** | Chosen. It covers every method and subscriptions, and is zero on a fast link |

Bytes count at 16 kB/s or more, and for at most 32 timeouts, which is how long a lying node can now stall one call. Arriving bytes also count as a probe's reply, or the client would download each page from every listed node. A browser reports no bytes, so TypeScript also shortens history pages; a browser's subscription still needs each block's update within the timeout.

## Concurrent calls

TypeScript ran every waiter at each response. It now finds the waiter by id. In all libraries at most 1,024 reads are in flight, because a timeout that starts in a queue measures the queue.

| `getWallet` calls at once | Before | After |
| --- | --- | --- |
| TypeScript, 10,000 | 1,067 failed | 0.6 s of CPU time |
| TypeScript, 100,000 | 20,000 took 43 s, and half failed | 3.8 s, none failed |
| Python, 10,000 and 100,000 | Not run | 2.6 and 32 s, none failed |

A first version in Python failed 300 to 700 of 100,000 with two addresses. Its callers took an `asyncio.Lock` around the connection, which admits one waiter per iteration of the event loop, and a busy iteration takes tens of milliseconds. They now await one shared task.

## Reconnections

Each call reconnected every 0.1 s: 2,932 handshakes for 500 payments in an outage of 8 s. Attempts now share one delay per node, a quarter of the outage so far and at most 1 s. During it, callers get the last error at once. Making them wait for the next attempt instead would delay every call that asks all nodes while one is down.

The first connection is retried only while a node says that it is busy. A refused connection is nearly always a wrong address, and fails at once.

## Dropped idle connections

A keepalive keeps a router's mapping, but finds a dead connection only at its next interval, and needs a running event loop. Closing a connection after a late probe would resend calls to an overloaded node, and turn a refusal into "may be sent". So a connection that was idle for 2 s answers a probe *before* it carries a call. That costs a rare caller one round trip, and a busy one nothing.

## Cancelled calls

A call that was cancelled between signing and sending kept its nonce, as if its caller were storing the transaction. Nobody has such a transaction, so its nonce is now free at once. Below later transactions it gets a `noop` immediately, because a node reports a gap only after 4 s.

| Python | Before | After |
| --- | --- | --- |
| The payment after 5,000 calls with a deadline of 1 s | 24.7 s | 0.35 s |
| Median at 200 calls a second, a tenth cancelled within 50 ms | 8.3 s | 0.33 s, as without cancellations |

In Rust, a dropped future cannot start a task, so the next caller that has signed a later nonce sends those `noop`s. A call that is dropped while it waits for a connection still leaves its gap to the node's report.
