# An expired order failed a post-only one

- **Found by** reading [rules-version-3.md](../rules-version-3.md), and reproduced by a model tester: while validators were paused in turn, about 30 of 800 post-only orders failed with `would_cross` against expired orders.
- **Cause.** An order whose expiry slot had no block stays in the book until the next block ends, and only the matching loop ignored it.
- **Fix, in rules version 4.** A post-only order that crosses only stale orders expires them and rests. `replace_quotes` cancels the stale orders that a quote crosses.
- **Wrong guess.** A first review found no fix: ignoring the orders crosses the book, and the clients of 0.3.0 refuse `order_expired` in `replace_quotes`. But they accept another wallet's `order_cancelled` there, as an eviction.
  The topic `orders` tells the two apart by the next event, since an eviction directly precedes a placement that does not cross the order.
- **Limits.** A failing order removes nothing, so nothing has paid for its scan. It therefore reads at most 257 orders, like fill-or-kill, and fails with `limit_exceeded` beyond that.
  It has no surcharge, which would about quadruple the cost of every maker's order; the scan needs 256 stale orders in the same block. `replace_quotes` cannot fail, so it removes as it reads, up to 4,096 orders.
  A stale order still occupies its id, its funds and its place in a full market until it is removed, as its owner's `orders` topic shows.
- **Tests.** `an_order_that_expired_in_a_skipped_slot_does_not_prevent_a_quote`, which also asserts the failure under version 3, and the two tests of the limits beside it.
