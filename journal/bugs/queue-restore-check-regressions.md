# The queue's restore check lost a payment, stalled, and missed restores

**Found by** a model tester of the libraries, in both languages, after [the check](restored-queue-store.md) was added. No release had it.

| Symptom | Cause | Fix | Test |
| --- | --- | --- | --- |
| Two running copies of a store reported two ids as applied for one payment | All transactions of a store had one salt, so equal instructions got one transaction id | The salt is random again, and the store's marker is a separate declared read | `test_equal_payments_differ_without_their_envelopes` |
| One pruned transfer of another payer blocked a queue that was never restored | The check waited for the history of every nonce | It asks each listed node once, and skips a pruned nonce with a warning | `test_check_skips_only_pruned_transactions` |
| A running worker paid again after a restore to its own earlier lease | The lease token was per worker | Each lease has a new token | `test_each_lease_has_a_new_token` |
| A forgotten transaction that executed after the takeover was never found | The lease holder raised the checkpoint over it without a proof | It proves those nonces during the first `transaction_lifetime` of its lease | `test_idle_worker_finds_a_transaction_that_was_pending` |
| By reading, a worker of 0.4.0 reported an id of `resume_store` as lost, and advised a new one | It takes any unknown `recovery_status` for `lost` | The row has its ids in `encoding`, so that worker sees no outcome | `test_restored_store_stops_until_it_is_resumed` |

Rejected: dividing the salt's 32 bits between a marker and a random part. With 16 bits each, one in 65,536 foreign transactions would stop the queue.

A worker of 0.4.0 does not read the checkpoint, so it ignores a stop and pays a forgotten id again.

**Cost.** A restore goes unnoticed if no node that answers has any forgotten transaction. A transaction has 5 more bytes, which can add one fee unit, and a batch's size limit is 100 bytes lower. An idle worker proves other payers' transactions for 30 s after a takeover. The speed was not measured again.
