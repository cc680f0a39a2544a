# A resumed subscription was silent while it searched the index

**Found by** a model tester of load.

**Symptom.** A resume of 1,000 accounts from an S3 store sent nothing for 34 s, and the client gave up.

**Cause.** Only a block could carry a heartbeat, and 2,000 searches precede the first block.

**Fix.** A search sends a heartbeat at the unchanged height, which the released clients accept. The two checkers required a higher one, and now permit this case.

**Cost.** The searches are still serial. There is no heartbeat if the cursor's own block is unavailable.

**Tests.** `resumed_subscription_sends_heartbeats_while_it_searches_the_index`.
