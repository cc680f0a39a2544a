# A quorum with equally wrong clocks misdates payments (limit)

**Found by** reading [block-time.md](../block-time.md). If over 2/3 of the stake starts with clocks that are ahead by D, payments have that date until it has passed. After a pause of all their virtual machines, payments have an old date until a restart.

**Why no rule fixes the start.** Each validator has the same disk, clock readings and messages as after a real outage of length D, which must end without an operator. The others cannot object, because under 1/3 of the stake must not stop the ledger. Letting the time go back afterwards would break statements and `findHeight`, which bisect it. Waiting until the clocks reach it would stop the ledger for D.

**Why no rule fixes the pause.** The system clock steps forward by D, and the monotonic clock does not. A common wrong step of a time server gives the same readings. Following it can misdate payments for good, whereas ignoring a right one ends with a restart. K1 follows steps of up to 1,000 s if the confirmed blocks repeat an outdated time.

Both need a source of time outside the validators' hosts.

**Test.** `payments_continue_after_a_quorum_has_started_with_clocks_that_are_ahead`.

**Second reading.** A model tester agreed for a start with wrong clocks. The pause is a trade-off instead: validators can see their clocks step, and could hold payments back, but a common wrong step would then stop the ledger.

**Failed attempt.** We kept a leader's blocks empty while it ignores a forward step. `a_common_step_is_ignored` then failed: one wrong step of a shared time server stopped all payments. It would also leave the payments between the pause and the clock's correction misdated, because no step is visible yet.
