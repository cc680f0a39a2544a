# A backfill starved consensus on a slow link

**Found** while rerunning a model tester's script for [history that left with removed validators](history-leaves-with-removed-validators.md).

**Symptom.** At 700 kB/s, of which the live chain needed about 130, a backfilling validator gained one block a second while the chain gained 50. It then installed a snapshot, which widened its gap.
As the only member of the next set, it stalled the ledger for 18 s. It received 96 MB for 29 MB of history.

**Cause.** The first guess was the loaded host, but the link was full and the validator fell behind faster when the host was less loaded.
A backfill ran a transfer on every connection, so each consensus frame waited about a second behind bulk data. The catch-up's requests expired, and shrank to one block each.
The backfill looked for a catch-up only between steps, which last four timeouts, and the slow link had raised those. The step's end then found a lag that a snapshot seemed to cure.

**Fix.** The header walk and the backfill request nothing once a catch-up begins, and store what is already on its way.
They resume with one transfer of a sixteenth of the size, which doubles after each step without a catch-up. A lag that overlapped with transfers is replayed, for eight times the overlap, before a snapshot is considered.
A first version began at the full rate, and its first requests alone put the validator 430 blocks behind, so a start is throttled too.

**Cost.** After a start or a catch-up, a backfill reaches its full rate only after four steps, and a silent peer costs it a whole timeout meanwhile.
A peer that holds a transfer during a catch-up can delay a snapshot by up to 36 timeouts.

**What remains.** A batch has at least one block, and the backfill probes for more speed, so short catch-ups recur on a slow link.
At 250 kB/s with blocks of 600 kB, the validator was `catching_up` most of the time, up to about 150 blocks behind, but kept its progress and took no second snapshot.

**Tests.** `a_backfill_yields_the_link_to_each_catch_up_and_requests_nothing_twice` and `a_throttled_backfill_doubles_its_batches_after_each_step_without_a_catch_up`. Both fail if the backfill ignores `is_catching_up`.
On real processes, the same history took 52 to 54 s in four runs, without a second snapshot.
