# The queue's restore check lost a payment, stalled, and missed restores

**Found by** a model tester of the libraries, in both languages, after [the check](restored-queue-store.md) was added. No release had it.

| Symptom | Cause | Fix | Test |
| --- | --- | --- | --- |
| Two running copies of a store reported two ids as applied for one payment | All transactions of a store had one salt, so equal instructions got one transaction id | The salt is random again, and the store's marker is a separate declared read | `test_equal_payments_differ_without_their_envelopes` |
| One pruned transfer of another payer blocked a queue that was never restored | The check waited for the history of every nonce | It [asks each listed node](one-node-decides-queue-restore-check.md), and skips a pruned nonce with a warning | `test_check_skips_only_pruned_transactions` |
| A running worker paid again after a restore to its own earlier lease | The lease token was per worker | Each lease has a new token | `test_each_lease_has_a_new_token` |
| A forgotten transaction that executed after the takeover was never found | The lease holder raised the checkpoint over it without a proof | It proves those nonces during the first `transaction_lifetime` of its lease | `test_idle_worker_finds_a_transaction_that_was_pending` |
| By reading, a worker of 0.4.0 reported an id of `resume_store` as lost, and advised a new one | It takes any unknown `recovery_status` for `lost` | The row has its ids in `encoding`, so that worker sees no outcome | `test_restored_store_stops_until_it_is_resumed` |
| Beside a busy payer the checkpoint fell behind, and the next worker needed 70 s for a payment | The lease holder proved all that was sent during its earlier proofs | Its proofs end with the first chunk that ends 10 s after the lifetime | `test_checkpoint_follows_a_payer_that_outruns_the_proofs` |
| A frozen archive delayed an intact queue by 8 s per 64 pruned nonces | Each chunk of lookups waited for that node's timeout | After a wholly pruned chunk, the check finds the end of the pruned range from samples | `test_check_samples_a_pruned_range` |

Rejected: giving up on a node after 1 s without an answer to a probe. A short pause of the only archive would hide a restore.

Rejected: dividing the salt's 32 bits between a marker and a random part. With 16 bits each, one in 65,536 foreign transactions would stop the queue.

A worker of 0.4.0 does not read the checkpoint, so it ignores a stop and pays a forgotten id again.

**Cost.** A restore goes unnoticed if no node that answers has any forgotten transaction. A transaction has 5 more bytes, which can add one fee unit, and a batch's size limit is 100 bytes lower. An idle worker proves other payers' transactions for 30 s after a takeover. The speed was not measured again.

A skipped nonce is never checked again, and history between two pruned samples is skipped too. A frozen node still costs one timeout per set of lookups, which is about five for a million pruned nonces. Beside a busy payer, a forgotten transaction that executes after the takeover can be missed. If a worker ends in the first 45 s of its lease, the next one still proves that payer's backlog before it signs.
