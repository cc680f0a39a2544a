# The test of a search's heartbeats failed in up to half of its runs

**Found by** a model that ran the RPC tests on a loaded host.

**Symptom.** `resumed_subscription_sends_heartbeats_while_it_searches_the_index` got its first record instead of a heartbeat.

**Wrong guess.** The test delays each read of the history store by 50 ms, and a traced failure took about 17 reads, just under the heartbeat interval of 1 s. The delay was therefore raised to 250 ms.

**Cause.** A [read that overlapped a pruning](read-overlaps-pruning.md) failed, which ended the search early.

**Fix.** That read is fixed, and the delay is 50 ms again. The test then passed 60 of 60 runs on a loaded host.
