# An archive 100 ms from its validators never became ready

**Found by** a model tester of the archive and backfill fixes, with delaying proxies.

**Symptom.** It stored blocks, but stayed `catching_up` and refused every finalized read.

**Cause.** The [checks of each page](archive-trusts-one-validator.md) made it take three or four round trips, and more at a change of source. A report ended a catch-up only if it was reached within 500 ms. The next report was requested only after that, so the age of the latest one reached twice the lag.

**Fix.** No check is omitted, and reports still expire after the stall timeout.

- A page at a validator's tip takes two round trips: the page, and then its holders together with the poll for sets. The next source's connection opens before its turn.
- Confirmed reports are requested without waiting for the previous height, and end a catch-up within [5/8 of the stall timeout](archive-is-ready-for-a-moment.md).
- A validator of release 0.3.0 is not asked for a signed report again until a request fails.

With a separate round trip for the sets, the age peaked at 1.9 s of the permitted 2 s, and a loaded archive at 300 ms refused most reads.

**Result.** At 300 ms, 0 of 31 finalized reads failed (378 of 378 before), each in about 1.15 s. At 400 ms, 8 of 32 did.

**Cost.** One idle connection, and up to 11 waiting tasks per validator. A finalized read takes about four round trips, twice as many as in release 0.3.0.

**Test.** `a_distant_archive_becomes_ready_and_answers_finalized_reads_with_every_finalized_payment`. With the earlier binary, the archive never becomes ready.
