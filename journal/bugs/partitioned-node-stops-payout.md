# A partitioned second node delayed every payout, and failed that of an active wallet

**Found by** a model tester of [the search on several nodes](payout-misses-another-senders-payment.md), which caused it.

**Symptom.** With two listed validators, a payout took 16 s. If the wallet sent a transfer every 8 s, it failed with "the wallet's nonce is 6, expected 5".

**Cause.** After the payer's nonce was read, the second node's finalized slot was retried for 15 s, and again in the payout's second attempt.

**Fix.** A call to one node is retried for 3 s, and a run's later searches omit a node that failed to connect or to report that slot.

**Cost.** A second node that is unavailable for over 3 s no longer confirms the search. The payout warns if no other does.

**Test.** `partitioned_second_node_gets_few_retries`; the previous binary sent 141 requests. No test covers the omission in a second attempt.
