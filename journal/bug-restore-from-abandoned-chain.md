# A restore started from an abandoned chain

- **Found by** a model tester of the operator's tools.
- **Symptom.** `recover from-archive` on an archive that had halted on a conflict exited with 0. A finalized payment below the printed height was gone, and an abandoned one was back.
- **Cause.** The halt was only in memory.
- **Fix.** The archive writes `abandoned-chain` before it halts, and starts halted. A conflict that too few validators can decide writes `disputed-chain`, which it removes once it is current. The restore refuses both without `--accept-height`. Only a file's existence counts, so damage to its text hides nothing.
- **Cost.** A correct archive that meets an abandoned source while every validator is down needs `--accept-height` too, unless that source has halted. An archive that has seen nothing of the other chain cannot know.
- **Test.** `a_restore_refuses_an_archive_that_has_halted_on_an_abandoned_chain`. With the earlier binary, the restore succeeded.
  `known_issue_a_restore_accepts_an_archive_that_has_seen_only_the_abandoned_chain` shows what remains.
