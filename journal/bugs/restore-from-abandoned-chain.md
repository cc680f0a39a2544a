# A restore started from an abandoned chain

- **Found by** a model tester of the operator's tools.
- **Symptom.** `recover from-archive` on an archive that had halted on a conflict exited with 0. A finalized payment below the printed height was gone, and an abandoned one was back.
- **Cause.** The halt was only in memory.
- **Fix.** The archive writes `abandoned-chain` before it halts, and starts halted. A conflict that too few validators can decide writes `disputed-chain`, which it removes once it is current. The restore refuses both without `--accept-height`. Each is JSON with a `format_version`, and counts even if it is damaged.
- **Cost.** A correct archive that meets an abandoned source while every validator is down needs `--accept-height` too, unless that source has halted.
- **No fix exists** for an archive that has seen nothing of the other chain. Stop it at height `h`. Then either every validator loses its disk, or they first restart below `h` and then lose their disks.
  The archive's directory, its configuration and the genesis, which are all that survives, are the same in both cases. In the first the restore must succeed, so a refusal or a required option would hit every restore, and tell the operator nothing.
  Only an archive that ran after the restart can tell, and it has halted.
- **Test.** `a_restore_refuses_an_archive_that_has_halted_on_an_abandoned_chain`. With the earlier binary, the restore succeeded.
  `known_issue_a_restore_accepts_an_archive_that_has_seen_only_the_abandoned_chain` shows what remains.

**Later.** Commit d798d07c ("Recover from any disaster through a successor chain") ended the expected failure `known_issue_a_restore_accepts_an_archive_that_has_seen_only_the_abandoned_chain`.
