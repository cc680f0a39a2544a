# A backlog waits before admission, and is refused there

## Problem

The submission queue was bounded by 32 MiB, and the mempool refused only after the signature check. Above the capacity, transactions waited for seconds, a refused nonce left its successors blocked,
and six validators on 18 cores lost throughput and skipped slots. One connection had one batch of 256 in progress, split into three signature batches.

## Design

[The throttle](execution-throttle.md) bounds the chain's backlog, and the lane's limits follow it. The remaining decisions:

| Question | Choice | Why |
| --- | --- | --- |
| Where a backlog waits | In the RPC server's fair queue. A congested node pauses its heaviest connections | That queue already orders tokens, addresses and connections. The outbox knows only wallets, of which a client can have a million |
| When it is refused | As in CoDel: once it has stood above 100 ms for a window timeout, from 40 ms on | Bursts and stalls drain by themselves. The same rule covers a slow chain, a slow CPU and the rate limit |
| One busy wallet on a gateway's connection | The outbox finds its standing backlog, and only that sequence is refused | The decision reads state that verified transactions built, so a forged wallet id changes nothing |
| Successors | A table by connection and sequence, checked against the confirmed nonce | Kept for only 100 to 200 ms, it let a lagging client fill a gateway with 46,000 blocked transactions, and confirmations stopped |
| Whom a gateway refuses | It limits its forwarded transactions by their latency, and pauses its own heaviest connections | A validator could only refuse the gateway's clients at random |
| A busy connection's order | Up to all but one submission thread verify its batches of up to 1,024, and each waits for its predecessor before it inserts | It replaces the pool that split each batch |
