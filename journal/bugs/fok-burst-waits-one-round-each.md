# Beside a flood, each `fok` order of a burst waits a round

**Found by** a model tester of gateways, as a regression of the pacing of a lane by its discard cost.

**Symptom.** While 2,000 wallets sent 5,000 atomic batches a second through the same validator, ten `fok` orders took 6 s instead of 1.5 s. A single one took 0.6 s instead of up to 8 s, so the pacing stays.

**Cause.** A turn takes one entry, whatever its cost, and the wait for a turn causes no `overloaded`.

**Fix.** A turn takes the discard cost of one atomic batch, which is six `fok` orders. While a round takes over 16 slots, such an entry is `overloaded` if its wallet already has over 8 unsent transactions, so a client learns of the wait and can use another validator.

**Rejected.** The first version refused every such entry from 32 slots on, as the round by bytes does. 2,000 wallets with 15 atomic batches each keep the round that long for about 15 s, and would have had every single `fok` order refused meanwhile.

**Cost.** A longer burst still takes one round per six orders, which is its equal share. Beside wallets with backlogs of `fok` orders, a round is now as long as beside atomic batches, and so up to six times as long as before.

**Tests.** `a_turn_takes_as_much_discard_cost_in_fok_orders_as_in_an_atomic_batch`, `a_long_round_refuses_only_a_backlog_of_entries_with_a_discard_cost`.
