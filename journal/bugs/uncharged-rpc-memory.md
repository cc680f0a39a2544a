# One client could take any amount of a validator's memory

**Found by** a model tester of the RPC server. The last three rows were found while every method, topic and queue was read for the same mistake.

**Cause.** Charges followed request bytes and ended with the connection. Costs follow stored receipts, and end with the job.

| Symptom | Fix |
| --- | --- |
| Each awaited copy of a transaction got its own copy of the receipt, on the committer thread: 3 GiB for 4,000 copies | A transaction is audited once per block or lookup batch, and its copies share the receipt |
| A waiting `submitAndWait` held the records of its ended transactions: 54 MiB for a call of 13 kB | It keeps only receipts up to 8 KiB, and is charged for them. The rest is read after the wait, in the job that checks and encodes the response |
| It also held 600 bytes for each refused transaction of 3 bytes | Each transaction counts 512 bytes against the request memory |
| An idle WebSocket kept a write buffer as large as its largest message | Messages are written in fragments of 64 KiB. axum cannot write fragments, so the server uses tungstenite directly |
| A queued read of a closed connection kept its parameters without a charge | A job leaves its queue when its caller is dropped |
| A subscription's update was charged but never refused, so each connection could hold one of any size. A snapshot waited uncharged between two jobs, and a queued job kept its block | An update over 8 KiB needs the connection's share. A snapshot is encoded when it is read, and a job gets only a height |
| A nonce's list of watchers, a connection's send queue and a wallet's queue in the mempool kept their largest capacity while one item remained | They shrink |
| One address could hold all 256 permits for account proofs, as the tester had suspected | An address gets 64 |

**Rejected.** A limit of watchers per nonce would let strangers lock out the sender. Moving the charge into a queued read would let closed connections fill the request memory of open ones.

**Wrong guess.** The first test of unread updates passed without the fix, because the read with which it synchronized evicted the slow consumers.
Ending only the subscription broke the documented `slow_consumer`, so a connection whose own unsent messages fill its share is still closed.

**Cost.** About 200,000 transactions fit in the calls of `submit` and `submitAndWait` that are in progress, and streams are unaffected. A result with a receipt over 8 KiB needs a read thread.
Clients must accept fragmented messages, as RFC 6455 requires. Under memory pressure a subscription can end with `overloaded`, and is resumed with `afterHeight`.

**Tests.** `crates/rpc/tests/memory` counts the heap with its own allocator. Without the fixes it grew by 149 to 275 MB, against a bound of 94 MB for the tests' capacities.
The last two rows have the `*_capacity` unit tests and `one_address_leaves_most_of_the_proof_queue_to_others`.

**Regression.** A model tester of these fixes found that the single job looked up 2,048 retried transactions in one turn, so eight connections held every read thread, and `accounts` notifications came up to 10 s late.
A response is now built in slices of 64 records, one per turn, and each is checked, encoded and charged before it waits. A connection builds four such responses at once, so that bytes that it cannot read do not fill its share.
A subscription that is behind also scans up to the latest block in one turn. Ending the lookups at a deadline was rejected, because executed payments would be reported as `pending`.
The test is `retried_batch_takes_a_turn_of_a_read_thread_per_slice`.
