# A backfill made little progress on a slow link

**Found** while rerunning a model tester's script for [history that left with removed validators](history-leaves-with-removed-validators.md): at 700 kB/s, 100,000 payments had not arrived after 130 s.

**Cause.** Every transfer was overdue after an eighth of the timeout, so each idle peer duplicated it on the same link. Every successful step also halved the timeout, and the next one then failed.

**Fix.** A transfer is overdue only after three times the duration of the fastest of the last four. The timeout is lowered only while it stays above that.

**A slow start.** Each doubling of the timeout still followed three failed rounds, whose abandoned chunks filled the link, so the first batch took a minute or more.
The first transfers of a step now continue with a raised timeout, once without a condition and then for as long as chunks arrive. On a loaded host, the first batch was stored after 6 s in two runs, and not within 100 s in three runs without this.

It then [starved consensus](backfill-starves-consensus.md) on the same link.

**Cost.** After a slow period, a faulty peer delays one batch for longer before another is asked. A silent peer fails after twice the timeout if no other has answered.

**Tests.** `a_backfill_on_a_saturated_link_requests_few_batches_twice` and `a_first_transfer_outlasts_its_timeout_only_while_chunks_arrive`, whose transfer times out without the fix.
