# Slow work delayed unrelated calls, or failed for being slow

**Found by** a model tester of the RPC server.

| Symptom | Cause | Fix |
| --- | --- | --- |
| Retries of a transaction with a large receipt delayed other clients' `getSlot` by 9 s | The thread was chosen by the number of results | Only up to 16 KiB of retained receipts are checked on the runtime. Records of the topic `accounts` never are, and its list is deduplicated |
| `getSlot` waited 5 s behind a `subscribe` on its socket | The socket's read loop awaited a read thread | `subscribe` and `unsubscribe` have their own queue |
| A maker with 120,000 orders got `timeout` instead of its snapshot | The seat was checked after the orders were listed, as JSON with all of them, and the auditor's results last 4 finalized blocks | The context and the auditor's seats are fetched first, and a seat is compared without its orders |
| A client that read 200 kB/s never received an 11 MB snapshot | The write timeout covered a whole message | It covers a fragment. `TCP_NOTSENT_LOWAT` makes the kernel report progress after 128 KiB at most |

**Rejected.** A task per `subscribe` would reorder it with an `unsubscribe` of the same number. Retaining the auditor's blocks during slow reads would let any client slow every check.

**Cost.** An `accounts` update always passes through a read thread. A transaction that is sent before the response to `subscribe` may execute before the subscription starts.

**Tests.** `crates/rpc/tests/server/isolation.rs`.
