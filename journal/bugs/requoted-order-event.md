# A requoted order was reported as evicted, which withdrew every subscription

**Found by** model testers of the RPC server and of the ledger, independently.

**Symptom.** In a full market, `replace_quotes` replaced an expiring order with an equal quote, and a later quote evicted that one. The topic `orders` gave both cancellations the cause `evicted`.
The sampled check noticed, and every validator withdrew `subscribe`, for all topics, until its restart.

**Cause.** `is_evicted_quote` compared a cancellation with the receipt's last event for its order id by value. It assumed that an equal order is kept, but an expiring one is replaced, so a receipt can hold two equal cancellations.

**Fix.** It looks only at the events after the cancellation. The check was right and is unchanged. A mismatch now names its topic (`subscribe to orders`), and only that topic is withdrawn.
Each topic also gets its own incident file, and the others stay checked.

**Cost.** None.

**Tests.** `evictions_differ_from_requested_cancels_and_self_trades` and `withdrawal_of_a_topic_leaves_the_others_served` in `crates/rpc`.
