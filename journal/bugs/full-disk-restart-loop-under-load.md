# A disk that filled under load caused a restart loop

**Found by** a model tester of storage.

**Symptom.** The validator restarted 12 times in 30 s, and never reported the missing bytes.

**Cause.** A start discards the history that is not durable. That freed enough to pass its check, and the replay needed the same bytes again.

**Fix.** The check also requires the discarded bytes.

**Cost.** A restart during the wait forgets them, and fails once more.

**Test.** `a_start_waits_for_the_space_of_the_blocks_that_it_replays`.
