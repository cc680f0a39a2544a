# What the fixes after 0.4.0 cost

Commits 5375cf57 and 0d55600c ran alternately, three times each, on one otherwise idle machine with 32 AMD EPYC cores, over loopback. The command was `mesa bench --local 4 --rate 50000 --seconds 10`, with its default state, not 20M accounts. Every run finalized all 500,823 transactions without a violation.

| | 5375cf57 | 0d55600c |
| --- | --- | --- |
| Confirmation p50, ms | 19.5, 16.9, 16.8 | 17.6, 17.2, 18.1 |
| Confirmation p99, ms | 47.5, 24.5, 24.7 | 26.0, 25.1, 27.2 |
| Finalization p99, ms | 384, 349, 349 | 352, 351, 356 |
| CPU time per validator and transaction, µs | 60.8, 49.0, 49.0 | 51.9, 50.9, 53.6 |

The host delayed the first run of 5375cf57 and the last of 0d55600c. Against the two steady runs of 5375cf57, the fixes add 0.4 to 2.7 ms to the p99 and 4 to 9% of CPU time. They were measured only together, so the share of each is unknown.

With 3M wallets and 20M accounts, [later runs of 6e39aa8a](where-the-time-goes.md) showed no cost. Five validators in five sites took 49.1 to 52.9 µs per transaction, against 50.4 to 51.9, with the same p99 of 72 to 73 ms.

Each of the first runs also timed another wallet's payments beside [failing orders](bugs/failing-orders-delay-payments.md):

| Flood | 5375cf57, the slowest payment in s | 0d55600c |
| --- | --- | --- |
| 50,000 `fok` orders a second at a validator | 1.11, 1.51, 1.87 | 0.03, 0.02, 0.03 |
| 9,000 atomic batches a second | 6.25, 3.29, 4.49 | 0.02, 0.02, 0.03 |

Not measured: gateways, private nodes, payouts, the queue, and the read-back of the history store.
