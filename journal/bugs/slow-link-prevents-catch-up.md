# On a slow link, a catch-up requested the same blocks without end

**Found by** a model tester who ran the known bugs and other testers' leads.

**Symptom.** At 10 Mbit/s a validator received four times the bytes that it had missed, and fell further behind.

**Cause.** A chunk's deadline assumes 100 Mbit/s. An expired request cannot be cancelled, so each repetition slowed the link further, and every linked block reset the backoff.

**Fix.** The backoff falls only when a request completes within the normal timeout. While it is raised, only the first chunk is repeated, requests shrink down to one block, and the slow peer keeps the rest of its chunk.
Extending a deadline for as long as blocks arrive would let a faulty peer hold a chunk.

**Cost.** After an outage of the peers, a catch-up takes up to ten round trips to regain its full rate.

**Test.** `a_slow_link_carries_few_blocks_twice`: 200 blocks take 250 to 304 transfers, where 400 transfers used to yield 6 blocks.
