# A read lacked old confirmed blocks just after a partition (open)

- **Found by** a model tester of storage with a history checker, and seen again with the same seed.
- **Symptom.** A partition of 8 s left no quorum. For a few milliseconds after it healed, one validator answered `confirmed` reads without `stale`, although it lacked four blocks that others had confirmed before the partition. No finalized read was wrong.
- **Cause, by reading.** A stall ends with one new block and a read barrier. The barrier covers what is finalized elsewhere, not what is confirmed. The run mixed 0.3.0 and this build, whose rule is the same.
- **Not tried yet.** End a stall only once a block that was proposed after the barrier is confirmed.
- **Test.** None: the RPC fixture has no second validator, and on real processes the interval is too short to hit reliably.
