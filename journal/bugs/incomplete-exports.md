# Exports and event streams ended early

**Found** by model testers of the commands and of the clients.

| Symptom | Cause | Fix |
| --- | --- | --- |
| A statement that ran just after its period lacked a payment, and so did the next | Block times lag, and a `--to` that they had not reached meant the latest block | Wait up to 30 s for a past `--to`, and warn of a future one |
| `balances` omitted an asset after a failover | The assets were read without a minimum slot | Read them from the export's slot |
| `order events --follow` exited after an outage of 23 s | The library's deadline was passed on | Continue after retryable errors, and print the cursor on every exit |

**Cost.** A statement fails if the local clock is over 30 s ahead and `--to` lies in between.

**Tests.** `exports.rs` in the commands' tests.
