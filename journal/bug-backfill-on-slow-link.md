# A backfill made little progress on a slow link

**Found** while rerunning a model tester's script for [history that left with removed validators](bug-history-leaves-with-removed-validators.md): at 700 kB/s, 100,000 payments had not arrived after 130 s.

**Cause.** Every transfer was overdue after an eighth of the timeout, so each idle peer duplicated it on the same link. Every successful step also halved the timeout, and the next one then failed.

**Fix.** A transfer is overdue only after three times the duration of the fastest of the last four. The timeout is lowered only while it stays above that.

**What remains.** Each doubling of the timeout still follows three failed rounds, so at 700 kB/s the first batch arrives after about a minute. The script then gets its payment in time in two of three runs, and the removed validators keep serving in the third.

**Cost.** After a slow period, a faulty peer delays one batch for longer before another is asked.

**Test.** `a_backfill_on_a_saturated_link_requests_few_batches_twice` in `crates/validator/src/state_sync/tests.rs`.
