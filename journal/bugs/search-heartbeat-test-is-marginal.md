# The test of a search's heartbeats failed in up to half of its runs

**Found by** a model that ran the RPC tests on a loaded host.

**Symptom.** `resumed_subscription_sends_heartbeats_while_it_searches_the_index` got its first record instead of a heartbeat.

**Cause.** The test delayed each read of the history store by 50 ms, and assumed that the search takes over the heartbeat interval of 1 s. In a traced failure it took about 17 reads and just under 1 s, so no heartbeat was due. The node was right.

**Fix.** Each read takes 250 ms, so four suffice. The assertion is unchanged.

**Cost.** The test takes 6 s more.
