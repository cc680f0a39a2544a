# A new archive took a lagging source's tip for the end of the chain

- **Found by** a model that fixed the backfill, by reading.
- **Symptom.** With the validators gone, a new archive copied a lagging one. `mesa recover from-archive` then succeeded on it without finalized payments, and without asking for `--accept-height`.
- **Cause.** A new log was marked complete at any source's tip, since a loaded archive may never count as current.
- **Fix.** It must also have reached the first heights that over 1/3 of the stake reported to this process. That has no time limit, so load does not matter.
- **Cost.** An archive that never reached the validators needs `--accept-height`.
- **Test.** `a_restore_refuses_a_new_archive_that_has_reached_only_a_lagging_source`. Without the fix, the restore succeeds.
