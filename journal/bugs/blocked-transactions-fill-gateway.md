# One client's blocked transactions filled a gateway

**Found by** a model tester of load.

**Symptom.** Backlogs whose first transactions expired filled the table, and another wallet's payments were `overloaded`.

**Cause.** A gap counted only at admission, and nothing was reserved for small senders.

**Fix.** As on a validator, the largest blocked backlogs are dropped when all take over half of the capacity, and the last eighth is for small senders. The forwarder has the same capacity, so it cancels them too.

**Cost.** Large senders together get seven eighths of the table.

**Tests.** `transactions_that_become_blocked_keep_at_most_half_of_the_capacity`, `large_senders_leave_a_reserve_to_small_ones`, `cancellation_frees_only_the_later_nonces_of_its_sequence`.
