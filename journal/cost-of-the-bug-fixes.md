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

## Gateways, payouts and the queue

Commits 5375cf57 and 352bc236 ran alternately, three times each, on the same kind of machine. The benchmark had 4 validators, 50,000 tx/s for 12 s, 3M wallets and 20M accounts, and confirmed every transaction without a violation. The other rows are from `payout_time.py` and `queue_time.sh`.

| | 5375cf57 | 352bc236 |
| --- | --- | --- |
| Confirmation p99, ms | 25.3, 26.8, 25.6 | 26.0, 26.7, 25.5 |
| Finalization p99, ms | 352, 355, 353 | 352, 355, 351 |
| A validator's CPU time per transaction, µs | 51.4, 54.6, 52.0 | 52.2, 55.2, 51.2 |
| Confirmation p99 through two gateways, ms | 32.8, 32.0, 31.3 | 33.2, 34.2, 31.9 |
| A gateway's CPU time per transaction, µs | 53.6, 53.0, 50.7 | 55.5, 57.2, 52.0 |
| A payout to 100,000 payees, s | 2.2, 2.1, 2.2 | 6.3, 6.4, 6.1 |
| The p99 that the queue adds at 1,000 payments/s with PostgreSQL, ms | 12, 11, 11 | 32, 26, 32 |
| The same with SQLite | 25, 22, 21 | 33, 26, 31 |

The payout's cost is that of [sending one batch at a time](bugs/payout-misses-payment-during-run.md). The queue's fixes were measured only together.

## With the guard's earlier veto and the queue's barrier

Commits 5375cf57 and 149f3165 ran the same commands, alternately, three times each. Every transaction was finalized without a violation.

| | 5375cf57 | 149f3165 |
| --- | --- | --- |
| Confirmation p99, ms | 44.2, 26.6, 26.7 | 26.4, 27.9, 26.5 |
| Finalization p99, ms | 403, 355, 355 | 354, 358, 355 |
| A validator's CPU time per transaction, µs | 54.3, 55.5, 54.5 | 55.5, 54.3, 54.7 |
| A payout to 100,000 payees, s | 2.2, 2.3, 3.6 | 8.8, 6.3, 6.7 |
| The p50 that the queue adds with PostgreSQL, ms | 10, 16, 13 | 34, 17, 15 |
| Its added p99 | 13, 118, 13 | 311, 284, 292 |
| The same p50 with SQLite | 13, 18, 13 | 13, 19, 17 |
| Its added p99 | 28, 38, 2 | 301, 274, 259 |

The host delayed the first run of 149f3165 and the last of 5375cf57. The queue's p99 is probably that of its start: the first transaction goes out alone, and its 330 ms are 4% of a run of 8 s. No run had a warm-up.

## With the masked state

Commits 5375cf57 and a2543043 ran the same commands, alternately, three times each. Every benchmark exited with 0.

| | 5375cf57 | a2543043 |
| --- | --- | --- |
| Confirmation p99, ms | 24.8, 26.9, 104.3 | 26.0, 26.2, 38.9 |
| Finalization p99, ms | 349, 355, 518 | 353, 354, 385 |
| A payout to 100,000 payees, s | 2.1, 2.4, 2.5 | 6.4, 6.3, 7.0 |
| The p50 that the queue adds with PostgreSQL, ms | 9, 10, 12 | 17, 21, 17 |
| Its added p99 | 11, 14, 28 | 290, 321, 290 |
| The same p50 with SQLite | 12, 12, 19 | 20, 37, 19 |
| Its added p99 | 20, 23, 52 | 270, 330, 281 |

The host delayed the last run of each. The second tree of markets shows no cost in the p99, and the CPU time per transaction was not recorded.

Not measured: private nodes, the history store's read-back, and its worker process.
