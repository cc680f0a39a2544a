# History reads without a budget occupied every read thread

**Found by** model testers of the RPC server and of the known bugs.

**Symptoms.**

1. Four `getBalancesAtHeight` calls that listed one wallet 1,000 times, beside a receipt of 20,000 events, stopped all history reads for 100 s.
2. `findTransactions` with a text whose CRC-32C equals that of 100,000 stored references took 40 s.
3. A page read 1,001 records, although its event budget let it return 3.

**Cause.** The budgets counted what a response returns, and the cost follows what is read. The scan also asked the index for two candidates at a time, and each search of the index in memory starts at its newest entry.

**Fix.** A page of the store ends after 2 MiB of receipts or 1,024 collisions, and reports what it read. `getBalancesAtHeight` takes no further wallet after 2 MiB.
`findTransactions` continues an empty page in further turns of a read thread, at the first turn's context, until it has a record or the history ends. Other clients run between the turns, and a disconnection ends the search.

**Rejected.** An empty page with a cursor reads as "no such payment" to released commands. An error after a fixed number of collisions would let anyone make a victim's reference unsearchable for a few thousand fees.
A keyed hash would invalidate every stored index.

**Cost.** A page or a list of past balances may end earlier, which clients already handle. Collisions still slow the one search that meets them, in linear time.

**Tests.** `crates/rpc/tests/server/read_budgets.rs`.
