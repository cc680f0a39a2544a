# The baseline

The tag `baseline` is commit `dac176afec2fd84c6925f5d43a4b06c91cb2f3b7`, the first one that ran the main job end to end. Later versions are
measured against it in [docs/performance.md](../docs/performance.md).

Its first run on 40 machines of 8 cores (2 to 3 ms round trip, 20 ms slots, 3M wallets, 20M accounts, 50,000 tx/s for 60 s, one run):

| p50 | p99 | p99.9 | Finality p99 | CPU per transaction | Memory | History check |
| --- | --- | --- | --- | --- | --- | --- |
| 41 ms | 83 ms | 141 ms | 794 ms | 43 us | 3,605 MiB | 3,000,403 receipts, no violation |

At 150,000 and 200,000 tx/s it fell behind, with p99 of several seconds. [speed.md](speed.md) follows the bottleneck from there.

When you compare against it, use the current `mesa bench` as the load generator for both sides: the baseline's own generator moves wallets between
validators under overload and resends millions of duplicates.
