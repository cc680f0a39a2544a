# One damage warning after a simulated power loss (not reproduced)

- **Found by** a model tester of storage, once, on an earlier build of the trim. No lookup was wrong, and the log was not kept.
- **Symptom.** A start logged "the history is damaged and will be repaired from peers", although no damage had been injected.
- **Attempt.** Five runs of the same script, with about 16 minutes of trims, kills and ext4 shutdowns, never logged it. Between a shutdown and the kill, reads fail with EIO and count as damage in memory;
  in the three runs that I filtered, every warning of the storage had that error. Such a mark would explain the warning if it reached `history/scrub`, but I saw none that did, so the cause is unknown.
- **Test.** None.
