# One wallet's failing orders delayed every payment by seconds

- **Found by** two model testers, of stress and of safety.
- **Symptom.** 9,000 atomic batches a second whose `ioc` order exceeded the event limit, or 50,000 failing `fok` orders, delayed other wallets' payments by 1 to 15 s.
- **Cause.** A failure discards its events, so its work costs nothing, and it leaves the book as it was for the next attempt. The flat surcharges were an order of magnitude too low.

`cargo run --release -p mesa-differential --example measure_failures` times the repeatable transactions that read the most. These are the shortest of 20 blocks, on a loaded host, under rules version 5:

| Transaction | Primary, µs | Auditor, µs | Cost bound | Slower one, ns per unit |
| --- | --- | --- | --- | --- |
| Transfer | 0.4 | 0.6 | 330 | 1.8 |
| `open_wallet`, `set_trade_key`, a failing `open_account` among 1,024 accounts | 0.3 to 3.5 | 0.3 to 4.1 | 290 to 2,306 | 1.1 to 1.8 |
| Batch of 32 transfers whose last fails | 3.5 | 3.6 | 7,240 | 0.5 |
| Failing `fok` | 9 | 26 | 1,370 | 19 |
| Batch whose `ioc` exceeds the event limit | 200 | 208 | 4,397 | 47 |
| Batch that cancels 510 orders and then fails | 202 | 115 | 4,393 | 46 |
| `post_only` that reads 255 stale orders and then a live one | 7 | 20 | 370 | 54 |

The last two rows were not in the reports.

- **Fix, on every rules version.** A leader limits the work that a block's failures can discard to half of its cost target, and a wallet to as much as remains free. Entries over the limit are skipped, so the lane's other wallets pass them. The omission detector excuses such an entry if the block's budget is half spent, or honest leaders would be replaced during a flood.
- **Rejected.** Raising the cost bounds alone fills each block with that work, and leaves the lane's other wallets behind the backlog. Bounding the work by an order's lots fails, because stale and own orders are removed without consuming any. Charging only wallets that have failed recently lets each new wallet through with its credit of 16,384 entries.
- **Cost.** Orders that succeed count too. With the default target, a block has at most 200 `fok` orders or 34 atomic batches with orders, and one wallet half of that.
- **A regression, found by a model tester of the fix.** The origin still paced by bytes, so it filled its lane with thousands of such entries. Most expired and were sent again, which halved the rate and delayed another wallet's `fok` order by up to 8 s beside 2,000 flooding wallets. The origin now limits its lane's pending discard cost, and the waiting wallets add one entry each in turn. A turn still takes one block per 34 flooding wallets of that origin.
- **Tests.** `crates/mempool/tests/mempool/discarded_work.rs`.

Rules version 6 closes what packing cannot:

- **A faulty leader** ignores the budget, so the same amounts are now part of an entry's cost. Its block then ends at `block_cost_limit`, after about 25 ms instead of 380. Correct leaders keep the bounds and the discard costs together below the maximum target.
- **`post_only`** is the makers' ordinary order, so a discard cost would have capped them at 200 per block, behind any flood of `fok` orders. A leader cannot tell cheaply whether a market has stale orders. Instead the order reads at most 16, and fails with `limit_exceeded` beyond that. The end of the same block removes the stale orders, so a repetition succeeds. Before version 6 this case stays open.
- **Tests.** `crates/differential/tests/rules/version_5.rs`.
